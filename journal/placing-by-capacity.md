# Placing voters by what machines have

## The problem

The planner counted replicas. On [the slice](slices-after-the-cure.md) every tail of 10 to 22 s came from a cell with a needed voter on a machine that lost 25 to 70% of its time.
Repair [gave large cells to small nodes](bugs/repair-kills-small-nodes.md). Three regions of eight took the whole burst, and nothing told an operator what a loss would cost.

## The design

A machine has work on several occasions: the calm, and the loss of each region whose cells it votes in. With W core-seconds at a pace of P cores, that work waits W/P.
The planner lowers the sum of W²/P. A pace is the idle cores and a fifth of the rest, since new work gets some share even of a full machine.
A loss's term depends only on that region's cells, so each steward owns one, and stewards meet only in the calm's term.

A further constraint, such as the regions in which a home may be, goes into the `usable` test that every choice already takes, or into the order of regions.

| How stewards learn | Verdict |
|---|---|
| Each probes every site that it might use | Not built. It would be 2,000 connections for each, and six probes for each site |
| In the maps | Not built. Every node fetches every map, and it would need a format |
| In the cells' heartbeats | Not built. They say nothing of a site without a replica, which is where a voter should go |
| **Each reads its own region, and fetches five others' surveys** | Chosen. A site answers one probe in 4 s, at 0.46 ms on 32 cores, and keeps nothing |

Sites share a machine if they have one boot ID and the same cores. Addresses would not do: containers have their own, and `kestrel dev` has one for all.

## Judging a machine

| By | Verdict |
|---|---|
| Its idle time | Not built. It follows the replicas, so a busy cell would flee from its own load |
| What neither the host nor other programs take, with a mean node's cost | The first version. The slice then showed the same work costing 0.7 cores on one machine and 1.5 to 1.8 on another, with little withheld. It would have missed those |
| **That, and its nodes' cost beside what their replicas cost elsewhere** | Chosen. Replicas are weighted by their cells' rates. A cell with eight times the load stays put in the model |

A wrong guess: that withheld time grows in proportion to the demand. On the slice's slow machines it stayed level or fell in the burst, so it is simply subtracted.

## Coming to rest

`go test ./internal/control/steward -v -run SlowMachines` models the slice: real maps and planning, six sites to a machine, and a copy that takes 6 s.
Every fifth machine loses 30 to 70% of its time, drawn anew each 4 s. Each row adds to the one above, and is one run. The first three had five voters, or 430 seats, and the rest six, or 516.

| | Copies in the first minute | Later, in ten minutes |
|---|---|---|
| A move must halve what its voter adds to the sum | 104 | 26, as half of twenty minutes' |
| A region at rest asks 1.4 times as much | 104 | 26 |
| Machines are judged by their cost too; unneeded voters leave only a short one; needed ones move for a factor of 1.3 | 105 | 4 |
| Six voters | 115 | 32 |
| One move does not end the rest | 115 | 24 |
| An unneeded voter needs a machine with twice the pace | 118 | 8 |
| Withheld time is noticed in 6 s, not 12, and cells are barred less | 121 | 13 |
| **A needed voter goes by its own wait** | 113 | 7 |

I took the late moves for noise at the threshold, and the second row gained nothing. A log of them showed the real cause: **a small voter adds little to the sum on a slow machine that the others have left,** so such voters hopped from one slow machine to the next.
The sum says that a move does no harm. Whether it is worth a copy is a question about that voter's own wait. While readings wander that much the rest is not complete: 1.4% of the seats still move in ten minutes.

By the model's own figures, the slowest needed voter's time fell from 8.3 to 1.5 s, and from 11.0 to 2.3 s where every fifth machine's cores were 2.2 times slower.
With three random draws of machines it fell from 4.5, 6.5 and 15.2 s to under 1.8 s within 40 s.

The first limit on flapping doubled a cell's rest with each move. On the real slice one cell moved five times in two minutes, and would then have been barred for four. A bucket of five moves, refilled every ten minutes, replaced it.

## On the slice

Four runs of the first version, with five voters, had write gaps at p99 of 8.7, 7.9, 5.2 and 6.2 s. The build before took 7.7 and 9.9 s. Much else changed between the two, so **the planner's gain by itself was not measured on real machines.**
Eight machines lost over 30% of their time just before those faults, and four of them still had a needed voter, where chance would give five. So that version reacted too slowly, or the spells had only just begun: the runs do not say which, and three of them had no wait for rest.
The quicker notice and the bucket came of that.
In the longest run the stewards asked for 42 changes in their first ten seconds of moving, and for one to five in each of the last four tens before the fault. The last cells were no longer those with the slowest voters.

## In the grown fleet

One run on 493 machines, with five voters, had a gap of 5.6 s at the median and 16.5 s at p99. **Status had forecast 5.5 s for the last record.** The fleet was not at rest, and had evictions and cold links, of which the forecast knows nothing.
About 1,040 of 3,000 seats were copied before the fault. Four fifths of that fell within the set-up's storm of creates, which says little about the lasting load. Under steady load the copies in each ten seconds fell as 75, 43, 32, 23 and 13. From 2 s after the fault, none began for 20 s.

Three changes followed. **None has run on real machines,** and the model does not show that churn.

- A needed voter stays unless it waits 1.3 times as long as is usual in its region, however quick the best machine is. Where a fifth of the machines turn much quicker, the model's copies fell from 17 to 8.
- A failover no longer ends a region's rest. The copies came in waves, which I take for the ends of such holds.
- An eighth of a region's cells move at once, not a quarter.

One pass of one steward among 3,000 measured sites takes about 40 ms (`BenchmarkMeasuredPass`).

## More regions

A region's cells had at most three successors. In the grown fleet two more regions are within 15 ms of being as near, so the limit is now five: 325 machines take the first region's burst, where 192 did.
Every cell still has voters in a region at the least round trip, so no calm write waits for a farther one. The next region is 50 ms farther from the survivors. It would add a fifth more machines, and cost its cells 0.15 s and every later write 50 ms, so it is left out. That is arithmetic, and not a run.

## The forecast

It uses the same machines. A cell waits for its next leader and for the slowest voter of its quickest majority. A region's heirs share its machines' pace.
The costs are the slice's: 1.7 core-seconds for a voter of 34,000 records and 44 MB, and 185 µs a record for heirs. A workstation's cores do the same in a quarter to a half of that, so the costs are scaled by what an event costs in the calm.

Scaling by cores for each write made a lightly loaded fleet look slow, since most of its cost is standing: the forecast was 4.3 s for a gap of 2.2. Counting each site as 100 events a second, and each cell as 200, was fitted to these few drills, so they flatter it. It still gives 3.6 s for that gap.
Each is one run of `kestrel drill region-dark --rest-limit 60s --fault-for 8s`, on four cores of one machine:

| Flags | Forecast, s | Write gap at p99, s |
|---|---|---|
| `--regions 3 --sites 5 --records 100000 --writes 3000` | 2.8 | 2.9 |
| `--regions 3 --sites 5 --records 100000 --writes 1000 --value-bytes 200` | 2.4 | 2.4 |
| `--regions 3 --sites 5 --records 30000 --writes 2000 --site-cpu 0.15` | 8.3 | 3.7 |
| `--regions 4 --sites 10 --records 300000 --writes 8000` | 5.0 | 4.8 |

## Left

[Fewer moves](fewer-moves.md) has what came next.

- A link's capacity is known only where the kernel gives its speed, and plays no part in the sum. BBR's estimate would be a better source.
- Evening out counts is still a rule of its own. It may act only where the sum does not rise.
