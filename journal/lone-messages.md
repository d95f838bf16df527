# Lone messages, late reports and a quiet voter's memory

## The problem

The grown fleet's calm [fills its machines](new-layout-on-real-machines.md). With five voters its nodes use 235 cores, where the target is 140. Values travel in full segments already, so we went after the small messages and their wake-ups.
**That target is still missed.** The changes here take about 4% off the nodes' time on one machine. Search's flags and a voter's memory came much closer to theirs.

## The count

A quarter of that fleet, on 126 machines with the same load for each, was 47% busy. These are for one machine and second, from the nodes' counters. The floors are by arithmetic, for a beat of 200 ms and five voters.

| Messages | Counted | Floor | What is above the floor |
|---|---|---|---|
| Renewals | 233 | 156 with leases in one cell; 480 less the spared answers, with leases in every region | [Far handoffs](#renewals-grow-with-time-and-not-with-cells) |
| Requests and replies | 258 | About 180: frames, touches, reads and surveys | Each session renewed each of its subscriptions by itself |
| The log | 148 | About 60: an append and its answer for each follower and beat, and probes | A round for each late frame, touch, create and handoff |
| Groups' datagrams | 135 | About 60: heartbeats | A round of them for nearly every read |
| Search | 115 | | [Little](search-packets.md) |

Its profile is as flat as earlier ones. Of 470 millicores in nodes and controllers, the replicas' loops took 83, gRPC about 100 at both ends, Go's scheduler 55, the peers' streams 70, datagrams 23, the store 29 and the collector 14.

## What each change gains

| Change | Measure | Before | After |
|---|---|---|---|
| Late frames share a round | Moments with a commit in 6 s, simulated with up to 50 ms of jitter | 138 | 59 |
| Reads share a confirmation | Further messages for 300 reads in 6 s, simulated | 2,104 | Under 900 |
| Both, with routine touches and subscriptions | Nodes' cores; datagrams a second | 0.45; 914 | 0.43; 804 |
| | Messages a second into the busiest leader | 300 | 264 |
| | A write beyond its round trip, p50 / p99, ms | 121 / 221 | 121 / 233 |
| | **A read, p50 / p99, ms** | **85 / 172** | **110 / 226** |
| Idle cells leave the sweeps | One sweep of a node that has read in 600 cells, µs | 22.6 | 0.4 |

The middle rows are one pair of clusters at the same moment on four cores, with [the earlier command](packets-of-the-calm.md#the-count) and five voters. Wake-ups did not change. Few frames are late there, so a busy fleet should gain more, which we have not measured.
Touches and subscriptions were not measured alone. In a drill of 96 sites a node renewed 3.7 subscriptions a second at 13 peers, which now makes one packet for each peer in 20 s.

### Two rounds in a beat

A frame that missed the beat got a round of its own 20 ms later. So the later a machine's timers, the more appends, answers and syncs it had: lateness started work.
A dense cell on a beat now has two *slots*, at the beat and halfway. Frames that are marked *unhurried* share one round in each, and reads share one confirmation. A burst turns that off.

Our first version held every routine frame. It gained 5%, but took a write's p99 from 226 to 304 ms, and would have slowed writers that await each answer. With 40 ms of jitter, which also reorders packets, its p50 was 459 ms against 336.
So a node now marks only the writes of a caller that has lately sent several at once, and touches that extend a permit with seconds to spare. A stream that wants more credit marks nothing. We did not repeat the pair with jitter.

In two pairs of `region-dark` drills in turn, with 15 sites, 45,000 records and 4,500 writes a second, the write gap at p99 was 2.45 and 2.41 s before, and 2.33 and 2.46 s after.
Other records stalled for 337 and 311 ms at p99 before, and **393 and 346** after. The second pair was not on the beat, so part of that may be chance.

### The sweeps

A node kept every cell in which it had ever read, and looked at each in every sweep. One read in ten is of a far record, so that grows for hours, towards all cells. After a minute or two the sweeps were nearly 1% of the profile.
A cell with nothing to do for a minute now leaves the sweeps. The node still knows its leader.

## Renewals grow with time, and not with cells

We took cells of five for the cause of 155,000 to 182,000 renewal messages a second. But 0.7.0 sent 103,500 with cells of five too. The later runs waited 100 s for rest, while half of the drill's handoffs go to any site of the fleet.
A node that has a lease in a far cell renews with a sponsor in each of that cell's regions. That ends at ten messages a second for each site and region, or 240,000. We inferred this from the code and the counts, and did not run the fleet without handoffs.

Such handoffs would also explain the calm's dials. A machine has 0.2 a second, and made 1.3 dials for requests and 1.7 for keys. Search made none.

| Option | Why not |
|---|---|
| One set of sponsors for all of a session's cells | A split that parts the owner from a cell's majority must leave two sponsors with that majority. Only the cell's own regions are sure to. Such a failover would take 10 s |
| Renewing with far regions every 400 ms | An outage of 1 s would cause doubts |
| A neighbour that passes on many sites' renewals | Liveness would depend on one node's processor time, as [it once did](renewal-traffic.md) |

Touches grow in the same way, by one in 3 s for each further cell, and nothing bounds that but the number of cells. Only giving records back to a controller near their home does.

## Search

Three quarters of the grown fleet's flags said that a site might not have heard all its hosts, and few that one was silent. That fits reports which are late while their node runs.
One that was 1.7 s late flagged its site for 3 s, and so did a host's silence of 2.5 s. Both now only hold the site's batches back, as [a brief pause does](search-flags.md), for as long as a batch can outlast that: 3.35 s. A long pause goes by the same rule.

    go test ./internal/lab/searchsim -run Hypervisors -v -fleet -longest 2500ms -queries 300 -hosts 9000 -for 20s -seed 1 ...

| Simulated, 3,000 sites, two seeds each | Flagged before | After |
|---|---|---|
| `-only-hosts -pause 200ms -lag 20ms` | 0.63, 0.79% | 0.09, 0% |
| `-pause 100ms -lag 60ms` | 4.76, 0.83% | 3.3, 0.83% |

What is left in the second row is nearly all sites that really were silent for 3 s. The real pauses were not recorded, so a node now logs why its site flags searches.

The fleet's four refusals had the words of a query that has waited for a second behind more than 40 others. That count included other nodes' pulls, of which a member always has many. It now has only clients' queries. We did not trace the four to members.

### Dials to a dark region

On 264 machines search made eight dials a second from each during a failover. Every node went through a dozen witnesses of the dark region, and every relay through a dozen candidates of each group there.
For 15 s a relay now tries only the usual members of a region that has fallen silent as a whole. A node whose timekeeper works stays with one witness for as long, once its first tries have failed. It still asks every 2 s.
The price is that a region which has lost a group's members, or a node's first witnesses, and is otherwise silent too, may be found up to 15 s later.

| Simulated, 128 live sites: new links to the dark region in 10 s | |
|---|---|
| Before | 1,680 |
| Relays wait | 1,455 |
| And nodes stay with one witness | 666 |

## A quiet voter's memory

Go lets a heap double between collections, though a quiet voter's next may be minutes away. A heap of 128 MB or more now gets room for 30 s of its own allocation, and at least an eighth. Under load, and when a failover is near, nothing changes.

    go run ./bench/peers -program bin/kestrel -dir DIR -measure memory -records 1000000 -value-bytes 200

| One run each, 20 s after the load | Bytes a record |
|---|---|
| Before | 482 |
| Less room | 374, and about 300 after a minute |
| **And the pages are given back at once** | **253** |

A fixed quarter for records would have needed no rate. By the collector's trace it would have cost a flood of creates a sixth of its speed.
The price of our way is that such a voter has fewer resident pages for a failover's burst. We did not measure that. By our estimate the grown fleet's heaps are too small, or fill too fast, to be affected much.

## Tried and dropped

| Idea | Result |
|---|---|
| Larger bursts of segments, with `tcp_tso_rtt_log` at 19 | The same packets and time at 80 ms. We had guessed that BBR cut each append into twenty bursts, but warmed links already send 50 to 100 kB at once |
| `SO_RCVLOWAT`, so that a reader wakes once for a large message (`experiments/calmpackets/low-water.patch`) | No fewer wake-ups at 200 ms, and 3,235 bare acknowledgements a second in place of 1,581. Linux acknowledges at once below that mark |
| One connection for a site's controllers | Not built. Real controllers are separate processes, and each is at four messages a beat: a renewal, its writes, and an answer to each |

## The targets

| Row | Floor | Measured | Target | What stands in the way |
|---|---|---|---|---|
| The grown fleet's calm: nodes' cores | About 75: 70 µs for each write as in a saturated cell, and 36 µs for each of a million messages of nodes and clients | 235 before these changes; four times a quarter's is 167 | 140 | No part has over a fifth. The whole fleet was copying replicas, and has not been measured at rest. On 264 machines the same messages were 20 to 30% dearer than on the quarter's |
| The usual fleet's packets | [About 4,400 of 6,089](packets-of-the-calm.md#what-stands-in-the-way) | Not run again. Only touches and subscriptions changed there | 1,800 a machine | A write that may not wait has its own frame and reply |
| A voter's memory for a record | 116 B | 253 B at rest; about 500 B during a flood | 200 B | 180 B are live, and the log and events add 28 MB. The rest is the collector's least room and the store's caches |
| Flagged answers | 0 while no site is silent for 3 s | 0.07% on 264 machines with the change for late reports. The whole fleet has not run with it | Under 0.5% | Machines that stall for 2 s, and members too busy to answer within 1 s, which was a fifth of the flags |
| Refused queries | 0 | None in one run on 264 machines | 0 | A node whose writes are behind still [rations them](search-flags.md#refusals) |
