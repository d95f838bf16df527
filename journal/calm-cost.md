# What the calm costs, and what starves

## The problem

The reference fills its 32 cores. Its nodes should use a quarter less than 0.3.0's, and use more. **This page is mostly a list of what did not help.**

## Method

On a shared virtual machine the same run differs by 40% from one minute to the next. So we ran two or three clusters of 36 to 60 nodes *at the same moment*
on five cores, each site with the reference's writes, hosts and queries, and read the nodes' time from `/proc`. In the one check that we made, two copies of a build then agreed within 0.3%.
Each figure is one such pair unless it says otherwise. Most had their data in memory, which saves the nodes 10%.

A pair cannot show a change that relieves the whole machine, since both sides share the relief. Those we ran alone, in turn.

## Where the time goes

84 nodes in cells of seven use 2.8 cores for 2,772 writes a second. They send and receive 5.7 messages for each write: 3.7 on its way, 1.3 datagrams, 0.5 of the log and 0.3 for search.

| Part | Share |
|---|---|
| The kernel: sockets, syncs and switches | 31% |
| Replicas' cores | 19% |
| Go's scheduler, monitor and collector | 12% |
| TLS and framing, gRPC, the gateway, renewals and search | The rest; no function has 2% |

**The roofline** for these messages is the kernel's third. What is left follows the number of messages and not of instructions: every one wakes a process whose data has left the caches.

Side by side with 0.3.0, 60 nodes each, on disk and with the cores 87% busy, ours used 1.82, 1.74 and 1.77 cores against 1.18, 1.28 and 1.21. It has nine cells for 0.3.0's three.
And it sends 0.9 messages for each write where 0.3.0 sent 0.7, because that client [gathered writes as soon as they were slow](credit.md).

## What starves

On full cores the scheduler gives every process the same share, about 3.5% of a core. That is more than most nodes want, and little over half of what a leader does. So leaders are late first.

Their followers then took them for lost, and prepared for a burst with 4 MB of padding on each distant link. In one run 30 of 57 paddings had that cause, and a starved cluster sent up to 47 MB a second
where it needed 21. A voter now pads on suspicion only if its leader's whole region is silent, and has not lately been slow (`05bed6f`). Two starved pairs sent 28 and 29 MB a second against 33 and 34, though other commits lay between the builds; a third collapsed on both sides.

## Kept

| Change | Gain |
|---|---|
| Founders ask each other over their log's connections (`b4fe1df`) | 4% of a new fleet's handshakes, and 6% of its connections |
| Drills scrape only the counters that they need (`834b873`) | Whole scrapes were 4 to 5% of the nodes' time as traffic began. This is the laboratory's cost, not the product's |

## Tried and dropped

| Idea | Nodes' time | Why not |
|---|---|---|
| `GOGC=200` with a cell (`91bc3ac`) | 2.6% less at first, and none after 75 s | 16 to 33 MB a node. We landed it on the short run, and took it back |
| Huge pages for the heap | 4% less | 5 MB a node, and faults that may wait for compaction |
| Huge pages for the program; profile-guided optimisation, twice | The same | The misses are in the data |
| Delaying every TCP acknowledgement | The same, and as many packets | Immediate ones became timers' |
| `SCHED_BATCH`, for the node or for Go's monitor | No less | |
| Timer slack of 3 or 5 ms | 4 and 6% less in one short run, and none on full cores | Writes took 1 and 4 ms longer at p50, and 10 and 48 at p99 |
| Slack of 10 ms for the monitor alone, on full cores | 2 and 5% less | Only root can set it. There the monitor is a tenth of a node's time |
| A leader whose timers run late widens its rounds | The same, in four pairs | A late leader's rounds are wide already |
| Held entries leave with the last round before they are due | 0.2% less, twice | |
| Cells of 14 | 17% less | [The burst](cell-size.md) |

Gathering writes at the client again is what helps a full machine. Alone on five cores, a write's time beyond the round trip at p50 and p99, in ms, of one or two noisy runs:

| Nodes | Gathering past eight messages | Also 0.3.0's rule | Also once unanswered messages span 120 ms |
|---|---|---|---|
| 138 | 48 and 437; 66 and 430 | 31 and 318; 38 and 275 | 25 and 201 |
| 159, the reference's density | 87 and 528 | 57 and 383 | 44 and 347 |

The last rule would also hold the writes of a cell that is merely far. So we kept its gentle gain and took 0.3.0's yardstick: between two messages a client leaves half of
what those in flight span beyond its lane's quickest recent write and 20 ms. First writes never wait. With 30 ms there, 165 nodes took 87 and 796, then 51 and 317. Without it one run did not end in 45 s, and
one took 147 and 1,270. One run of each kind had leases in doubt, so this eases a full machine and does not cure it. The figures against 0.3.0 above are from before it.

The variant with 30 ms failed the simulator's guard on runs that lose their majority to a change of voters: 3 of 133 seeds, where 1 is allowed. Of 1,500 seeds it had 7, against 4 without it, and no violation.
Any change of timing deals those runs anew, so we take it for chance. The guard is as it was; the present 20 ms passes it, which says no more.

Not built: clients that write just before their leader's next round, which would save a quarter of the frames for no wait; and renewing on every second beat where a region only stands by, about 3% by the profile.

## Memory

A node with no replica has 37 to 41 MB, of which 28 is the program's file. In a region of 130 sites, search's members had up to 45. The maps and topology of 3,000 sites add 2.7 MB of live heap,
and a lone node of such a fleet had 37 to 39 MB. So neither explains the 72 MB that the largest node had on 1,000 machines, and we could not reproduce that.

## Search's headroom

The target of 50,000 queries a second is 17 for each site. A query costs about 1 ms, all nodes counted. With 130 sites in one region and 2,550 queries a second, the busiest member used 11% of a core.

What refused queries was the ration of a busy machine, 16 a second: two of three runs had refusals, up to 113. At 20 (`dad461d`) two runs had none, nor had three with a region going dark.
Latency did not clearly change. It followed the cores, which were 85 to 90% busy. No fleet of 3,000 has run at this rate.
