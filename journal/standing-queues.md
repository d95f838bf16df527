# A modest controller beside a greedy one

## The problem

The target is a p99 within twice the calm's. The drills gave 2.65 and 5, and `overload` could offer only four times capacity.

That last fault was the command's: the default of `--site-cpu` replaced the drill's fifth of a core, so the nodes had whole ones. `top` showed a leader at 60%. With the limit
in force the drills offered ten times capacity, and the bystanders' p99 was 3.4 to 8.7 times the calm's. Their latency, second by second, showed four causes:

| When | Their writes, against 92 ms | Cause |
|---|---|---|
| A flood's first two seconds | Median 500 to 980 ms | [The budget](credit.md#what-each-part-gains) began whole: 10 MB, which is most of a second on such a node |
| All the time | Median 200 to 350 ms | The least budget, and a frame beyond it, was more than the cell got done in a round trip. Its target allowed 55 ms of queue besides |
| While the program made its records | Up to 740 ms | Large first writes passed all credit, as if they ended a failover |
| About every 5 s | 300 to 400 ms | A checkpoint held the processor for Go's 10 ms at a time, which is 50 ms on a fifth of a core |

The transport's queues and the sockets were not changed. With a window near one round trip's work, little is left to stand in them.

## What we tried

Each row is one run of each drill, with floods of 4 or 5 s and data in memory, on five cores of a shared machine. Runs of one build differ by about a third.
Cells are the range of the four floods' p99 over the calm's, and of the writes saved a second.

| Budget | Small values | Large values |
|---|---|---|
| Starts whole, shrinks while the quickest frame takes 1.5 round trips | 3.4 to 5.6; 9,700 to 13,600 | 3.5 to 8.7; 53 to 61 |
| Starts at 1 MB and doubles; quickest frame within 15 ms of its least; four frames a window | 2.0 to 4.2; 10,300 to 12,400 | 3.5 to 4.8; 46 to 66 |
| The same by the mean frame, within 20 ms | 2.1 to 4.7; 8,300 to 9,800 | 1.4 to 2.4; 50 to 68 |
| Within 12 ms | 1.4 to 3.1; 5,800 to 7,300 | 1.7 to 2.1; 45 to 59 |
| No doubling; mean within 20 ms of the round trip | 1.2 to 2.0; 7,800 to 11,900 | 1.9 to 2.7; 57 to 66 |
| Mean within an eighth of the calm's, quicker growth, a least rate (`5675a0d`; floods of 8 s) | 2.5 to 3.2; 11,200 to 13,000 | 1.9 to 2.3; 66 to 97 |
| Within a fourteenth | 2.0 to 2.7; 11,400 to 12,800 | 2.2 to 2.8; 62 to 71 |
| And eight frames a window | 1.6 to 2.0; 10,400 to 11,400 | |
| **And checkpoints that yield** (`62f82ce` yields less often) | | 1.8 to 2.4 and 1.4 to 1.7; 56 to 83 |

The [figures](figures-of-0.6.0.md#overload) of the chosen build, with floods of 8 s, are worse than its rows here: we had picked it on lucky runs.

- **Doubling overshoots.** The leader sees a window's effect two round trips later, by when it has doubled twice. The first flood stayed at 3 to 4.7 until the doubling went.
- **The row without doubling looked best, and was wrong twice.** On whole cores it took 6 s to reach full speed. With 1% loss and 3,000 writes of 4 KiB a second, it took loss for a queue, and other records
  stalled for 4.8 s in a failover, against 0.4 s. So frames are compared with the calm's, loss included, and a cell always gets 8 MiB/s. The stall was then 0.32 and 0.38 s, against 0.51 s for the old budget.
  On whole cores the greedy program saved up to 51,000 small writes a second, against 45,000 before.
- **The price** is that a burst of routine writes starts with 1 MB a round trip, and needs a second or two for full speed. First writes under inherited leases still have their 8 MiB at once, in the client too.
- **The client's smaller first credit and the rule for large first writes** were not measured alone. While the program made its records, the bystanders' slowest write fell from 740 to 250 ms.

## Beside a dead cell

Here the slow write was one at the moment of the kill, and had nothing to do with the flood. A bystander's cell had lost the voter that decides its commits, and the leader held the
entries for the spare one for 200 ms. It now sends them as soon as the quorum's answer is overdue. The p99 went from 2.6 and 2.9 times the calm's to 1.2 to 1.8.

## What is left

The leader times a frame from when its loop takes it. With small values its frames took about 105 ms where the bystanders' writes took 145, so a queue still stands where it does not look:
in its sockets and its scheduler. A sender could report that time. We did not build it. The p99 of one controller's 130 writes is also nearly its maximum, and one collection takes 100 ms or more on such a node.

Data in memory counts against a node's cap, so `memory-cap` needs a real disk. Our first run without one only showed nodes being killed.
