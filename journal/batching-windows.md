# Fewer packets for a calm write

## The problem

On one-core machines over half of the busy time follows packets, syncs and wake-ups. With five sites in a cell, the small fleet's calm rose from
32% to 50% busy. Such a cell has 165 writes a second, so the leader's window of 7 ms gave nearly every write a round of its own.

## What we changed (`87e5494`)

| | Before | After |
|---|---|---|
| Between two rounds of routine writes | 7 ms | 20 ms; an eighth of that for a first write, an acquire or a release |
| The leader's disk and its near follower wait | Half of the quorum's round trip | Two thirds |
| Voters outside the nearest quorum wait | 50 ms | 200 ms |
| A read at a busy leader | Eight datagrams of its own | Rides on the next round |

A read may ride because the round's first entry is made after the read began. Once that entry applies, so has everything committed before.

`drill region-dark --sites 5 --records 9750 --writes 495 --reads 50 --calm 8s`, alternating on a busy machine:

| Window | Nodes' cores | Beyond the round trip, p50 | p99 |
|---|---|---|---|
| 7 ms | 1.18, 1.33 | 9, 10 ms | 40, 63 ms |
| 28 ms, and the rest | 0.87, 1.03 | 21, 23 ms | 109, 56 ms |

On the small fleet, 24 ms took the calm from 52% to 43% busy. With the renewals' savings too it gave 22 ms at the median, which misses the target of 20.
So the window is 20 ms, which gave 16 to 20 ms in most of our runs on one machine. We did not measure the four changes one by one.

The price: if the voter that decides commits dies, writes take up to 200 ms until the leader notices.

## A wrong guess

We derived the waits from the topology's round trips. On one machine, where those are only declared, a write then took 72 ms and a read up to 58.
The leader now times its deciding voter and takes the shorter figure (`92ab6d3`), and they took 3 ms.

## At the edge

A site writes every 30 ms, so no window that the target allows would gather much there. Client and node gather only past eight unanswered messages,
and then spread about eight over a round trip, however long that is. A plain limit of eight would send them in a bunch and then wait.

Not built: a node could hold its writes for free until just before the leader's next round, if it knew the phase. By arithmetic that saves about a quarter of its frames.

## Catching up on a full machine

On 1,000 machines, healthy sites were evicted 5 to 10 s after a dark region returned. Every leader with a voter there sent its backlog or a snapshot
at full speed, from machines that were already full. A leader whose ticks keep coming late now sends a peer that its quorum does not need only
400 KiB/s and a quarter more than the log grows, for up to a minute. A fixed rate would slow the repair of large cells on idle machines.

At first one late tick was enough. In the simulator, where nodes often pause once, 2 of 133 runs then lost a majority for good, against none
before or with two late ticks. So few may be chance. The simulator shows the pacing; what it gains on a fleet had not been measured when it was added.
