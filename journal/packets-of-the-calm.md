# The calm's packets and wake-ups

## The problem

On [the slice](slices-after-the-cure.md) the calm took 55% of all cores, and a failover has only the rest. The aims were 0.28 cores of nodes for a machine, where it had 0.43, and for the usual fleet
1,800 packets a second, where it has 2,456, with no slower write. **Both are missed.** The slice came to 0.38, and the grown fleet shows no gain. Packets were close to their floor already. Wake-ups were not.

## The count

The test network used to carry a run of segments as one, which hid most acknowledgements. `--no-offloads` carries each by itself, and a drill now prints packets by kind, and wake-ups.
These 15 sites have the slice's load. With the usual fleet's they send 2,436 packets a second for six sites, so the model agrees with the machines.

    kestrel drill calm --regions 3 --sites 5 --round-trip 80ms --site-round-trip 1ms --no-offloads --uneven --controllers 10 --records 15000 --writes 2500 \
        --reads 50 --creates 3 --deletes 1 --handoffs 1 --hosts 750 --queries 25 --value-bytes 200 --max-value-bytes 4096

One run each, for a second, with five voters. The floor is by arithmetic, for a beat of 200 ms.

| | Usual load, no beat | Slice's load, no beat | On the widest beat, with one frame a site | Floor |
|---|---|---|---|---|
| Full segments | 2,230 | 11,240 | 11,405 | 10,700: five copies of each value |
| Part-filled segments | 1,725 | 2,380 | 1,086 | 600: a frame and its reply for each site, an append and its answer for each follower, and search |
| Bare acknowledgements | 1,389 | 2,586 | 2,590 | 600: one for each of those |
| Datagrams | 747 | 730 | 1,063 | 600: renewals and heartbeats |
| **All packets** | **6,089** | **16,935** | **16,144** | **12,500** |
| Nodes' wake-ups | Not comparable | 10,100 | 5,386 | About 1,500: one for each message, and for each beat of a site's controllers |

On that beat the nodes make 5,500 calls to read from peers and 1,100 to write, 3,000 and 1,450 for their clients, 1,800 to read datagrams, and 5,500 to poll. A quarter of the wake-ups are Go's monitor, and a tenth the log's syncs.
`experiments/calmpackets/message-kinds.patch` names each message. Of about 2,260 a second, 390 confirmed reads, 360 were renewals, 350 appends and their answers, 390 search, 275 frames and replies, and 240 heartbeats.

So two thirds of the packets are the values themselves. [A sixth voter](six-voters.md) adds 2,300 or more, which is more than all the changes below remove.

## What each change gains

Each pair is two such clusters at the same moment on four cores, with six voters and the crowding forced. One build's runs differ by 30% from one minute to the next, so compare only within a pair. Every pair is listed.

| Change | Nodes' cores | Also |
|---|---|---|
| No beat → the widest, which a dense cell now has from 40% of a machine | 1.07 → 0.72 | Controllers 0.46 → 0.30, wake-ups 11,744 → 7,581, part-filled segments 2,574 → 1,244. **A write takes 110 ms longer at p50** |
| One frame for a site's sessions, which waits 5 ms for them | 0.75 → 0.70; 0.78 → 0.73 | A quarter fewer part-filled segments. The controllers used 0.03 and 0.01 more |
| A session stays on the beat for 3 s after an overlap, not 1 | 0.90 → 0.87; 0.67 → 0.63 | 12 and 18% fewer part-filled segments |
| On a beat, only the nearest quorum confirms reads | 0.81 → 0.79 | Datagrams 1,223 → 1,036. A lost answer costs a read up to 200 ms |
| A session's sender sleeps until its beat | The same | Controllers 0.33 → 0.34 and 0.37 → 0.33, which shows nothing. In profiles their sends and wake-ups went from 18 to 13% |

### When the beat begins

[The beat](write-beat.md) began at 70% of a machine, and the slice stood at 55%. Some of its cells kept the beat from the set-up, and the others never had it.
An earlier mark for all cells would slow the usual fleet, whose machines reach 48% and whose sites have too few writes to gather. So only a *dense* cell, of over 400 routine writes a second, goes by the earlier mark.

We first chose 50%. The slice then settled right on it, with half of its cells off the beat. These are its runs on 67 machines, with other changes between the two builds:

| Mark | Busy; nodes; controllers, cores of two | A write beyond its round trip, p50 / p99, ms |
|---|---|---|
| 70%, one run | 1.11; 0.43; 0.15 | 57 / 264 |
| 50%, with one frame a site, three runs | 0.99; 0.37 to 0.38; 0.12 to 0.14 | 82 to 93 / 238 to 255 |

The slowest writes were on the widest beat already, so the mark is now 40%. The price is that one program's flood makes its cell dense, and its neighbours' writes slower, on a machine that still has time to spare.

We have not shown that this shortens a failover. Of six runs of 20 sites on four cores, in turn, the gap at p99 was 2.99, 3.71 and 3.17 s without the changes and 2.97, 3.25 and 3.33 s with the mark of 50%.
Those machines stood at the mark too, and only the third run without the changes was on the widest beat.

## The burst

A moved record cost the nodes 74 µs here, and crossed the network four times, which is the floor for three survivors. Copying is 5% of that time, and encryption 4%. Fresh memory costs more: a burst puts the collection off,
so each allocation is a page fault. These are the bytes of fresh pages for a record of 1,290, by a profile of the faults.

| A value's way | Copies outside the kernel | Fresh bytes |
|---|---|---|
| Voters grow their heaps beforehand, and preload values | | 4,600; 3,300 |
| The push, and the first write at three voters: TLS and the message | 2 at each sender, 1 at each receiver | 2,700 |
| To the controller and back: events, the write's own copy, gRPC | About 8 | 2,900 in the controller, 900 in its node |
| The node's frame, and again its copies | 2 | 1,900 |
| Raft's copy of the entry; each log | 1; 1 | 850; 450 |

A frame is now encoded once, in pooled memory. In two pairs of runs in turn, 10,000 records took the nodes 2,248 → 2,075 and 2,582 → 2,385 ms, with 60,273 → 52,708 and 59,228 → 59,181 faults. By the profile it is worth only 2%, so part of that is chance.
The other buffers outlive their calls, and none is worth over 2%.

## Tried and dropped

The patches are in `experiments/calmpackets`. Each figure is one run or pair.

| Idea | Result | Why not |
|---|---|---|
| A beat of 25 ms for all, since writes wait for the next round anyway | Nodes 1.06 → 0.98 cores, and 4% fewer packets | Writes took 33 ms beyond their round trip, not 24. Every hop needs a margin |
| A reader sleeps for 1 ms in the middle of a large message | A third fewer acknowledgements, and 5% fewer packets | A fifth more wake-ups, since each timer wakes the monitor too. In a burst the nodes took longer |
| A receive buffer of 256 KiB, since Linux acknowledges every second segment until its window is fully open | 9% fewer packets in a burst | The gap went from 2.11 to 2.41 s |
| Delaying every acknowledgement, [once more](calm-cost.md), with the usual load | 1,333 → 1,235 of them, or 1% of the packets | The kernel lets most ride already |

## What stands in the way

- **The usual fleet's packets.** A site writes every 30 ms, so a write that may not wait has a frame, a reply and their acknowledgements to itself. With the values and the datagrams that is about 4,400 of the 6,089, where the target is 4,500,
  before any append's answer or search. Only a beat removes them, and that is a slower write.
- **The grown fleet was on the widest beat already.** In one run on 493 machines, with five voters and about these changes but the mark of 40%, its nodes used 235 cores and its machines were 64% busy, as with 0.7.0.
  A write took 137 ms beyond its round trip. That fleet was not at rest, since it was copying about half of its replicas, and with cells of five it sent 155,000 renewal messages a second. We have no profile of it.
- **The nodes' time.** With almost no writes and no search these 15 nodes use 0.25 cores, for 150 sessions' renewals, touches and heartbeats. On the widest beat gRPC is a fifth of the profile, Go's scheduler a tenth, and no function of ours has 2%.

## Wrong guesses

- We took the slice to be on the beat throughout, from one run's slow writes. That run's hosts had withheld a sixth of its time.
- Our first way to turn offloads off limited each send to one segment. That about tripled the senders' cost, likely because BBR then paced every packet with a timer.
