# The slice, after the cure for the collapse

## The question

One machine shows that [a busy region no longer collapses](one-decision-for-a-node.md). It cannot show what bounds a failover where each site has
a slice of a real machine, packets are dear, and some hosts withhold time. On [the slice](where-the-time-goes.md) of 67 machines, how long is the gap now,
is any healthy lease evicted, and what do the lost cells' voters spend the burst on?

## The runs

All had the same 67 machines of two cores, in this order, and each is one run. Hosts withheld 10 to 14% of the time. All but the second and third ran beside a profiler.
The last three had `--fault-for 12s --recovery 3s`, and the switches of `experiments/collection-in-a-burst.patch`.

| Build | Sites a cell | Write gap p50 / p99 / longest, s | Evictions | Others' failed writes | Doubts | Verdict |
|---|---|---|---|---|---|---|
| `d094033c`: the cure, and records in slabs | 20 | 7.48 / 17.1 / 19.3 | 0 | 3,089 | 6,072 | Failed: 10,075 grants after 15 s |
| The same | 5 | 4.25 / 7.41 / 7.99 | 0 | 0 | 13,261 | Passed |
| 0.7.0 | 20 | 9.41 / 48.9 / 50.7 | 262 | 80,115 | 673,872 | Failed: 59,868 grants after 15 s |
| `2f39ef3c` | 5 | 4.11 / 8.30 / 9.12 | 0 | 0 | 25,073 | Passed |
| That, with the collection not put off | 5 | 4.67 / 8.75 / 9.75 | 0 | 0 | 65,632 | Passed |
| That, with a heap of twice the size, collected at the warning | 5 | 4.41 / 10.8 / 11.5 | 0 | 0 | 57,842 | Passed |

A seventh run was stopped in its set-up, once these had answered its question.

## Where the time went

Seconds until half, 90% and all were done, and then per cent of the cores from 1.3 s until 90% were. The limit is about 3 s.

| | Cells of 20 | Cells of 5 |
|---|---|---|
| Leader elected | 1.31 / 1.34 / 1.34 | 1.30 / 1.35 / 1.42 |
| Expiry committed | 1.57 / 1.60 / 1.60 | 1.68 / 1.89 / 2.03 |
| Values delivered | 9.67 / 17.1 / 17.3 | 5.26 / 7.22 / 7.85 |
| First writes saved | 11.7 / 17.4 / 19.3 | 6.10 / 7.53 / 7.99 |

| Cells | Machines | Nodes | Controllers | Sending | On disk | Withheld | Idle | Mbit/s in / out |
|---|---|---|---|---|---|---|---|---|
| 20 | All, in the calm | 21 | 8 | 19 | 1.4 | 12 | 39 | 61 / 61 |
| | The lost cells' 9 voters | 37 | 8 | 25 | 0.8 | 9 | 21 | 139 / 103 |
| | 47 other heirs | 23 | 9 | 19 | 1.3 | 12 | 36 | 67 / 72 |
| 5 | All, in the calm | 22 | 8 | 19 | 1.8 | 13 | 35 | 59 / 60 |
| | The 36 voters | 33 | 9 | 29 | 1.1 | 11 | 17 | 132 / 109 |
| | 21 other heirs | 25 | 10 | 23 | 1.2 | 13 | 27 | 69 / 110 |

**With cells of 20, nine machines do the work and the rest wait.** Each must take in 170 MB of first writes, and no machine sent more than 283 Mbit/s. At that rate it takes 5 s, so no order of work reaches the target at that size.
Of those voters' time the replica's goroutine had 56%: pushing values 22%, applying 18% and checkpoints 10%. Across all of that, 36% was page faults on fresh memory.

**With cells of five, the machines are busy.** The burst took 108 core-seconds beyond the calm, which is 270 µs a record, and 144 of those in nodes. The calm takes half of all the cores, and no part of the profile stands out.

## A wrong guess

The page faults suggested that putting off the collection does harm. With cells of five they are only 7% of the time of nodes and controllers. Collecting as usual halved them, and cost as much again in the collector.
A larger heap in the calm, to have touched pages at hand, gained nothing for 56% more memory. Both are left out.

## A second question

Since those runs, records, checkpoints, windows and standbys have all changed. Does the slice now pass with default settings, and what bounds it with cells of five, with five and `1-2-2`, and with cells of three?

These ran on another 67 machines, in this order. Their hosts withheld 11 to 19% of the time on average, and up to 69% from single ones. The five runs marked * had `--fault-for 16s --recovery 2s`.
*New* is `003de0e3`, *between* is `31652744`, and *early* is a build of just after `2f39ef3c`. [runs/slices](runs/slices) has the new build's whole output.

| Build | Cells | Withheld, % | Write gap p50 / p99 / longest, s | Evictions | Others' failed writes | Doubts | Verdict |
|---|---|---|---|---|---|---|---|
| New | 20 | 13 | 13.7 / 29.5 / 50.4 | 2,048 | 15,997 | 250,345 | Failed: also 31,742 late grants, and 3 searches refused in the calm |
| New, `--wanted 0.01` | 5 | 16 | 6.25 / 15.5 / 15.9 | 0 | 249 | 388,429 | Failed |
| New | 5, `1-2-2` | 18 | 4.45 / 9.42 / 10.3 | 0 | 0 | 20,323 | Passed |
| Early* | 5 | 12 | 4.50 / 15.2 / 15.8 | 0 | 0 | 6,782 | Passed |
| New* | 5 | 19 | 5.28 / 22.5 / 23.8 | 0 | 5,167 | 335,823 | Failed: also 1,155 late grants, and [a record with no owner](bugs/write-behind-a-cancel.md) |
| Between* | 5 | 17 | 4.28 / 8.56 / 9.78 | 0 | 0 | 15,579 | Passed |
| New* | 5 | 14 | 4.16 / 9.52 / 10.4 | 0 | 0 | 286 | Passed |
| Early* | 5 | 15 | 3.95 / 7.35 / 8.34 | 1,955 | 2 | 226,464 | Failed |
| 0.7.0 | 20 | 11 | 11.6 / 26.3 / 53.5 | 0 | 73,288 | 506,191 | Failed: also 23,649 late grants |

The run with cells of three was stopped in its set-up, to make room for the comparison with earlier builds.

**The slice does not pass with default settings, and on these machines the new build shows no gain in the gap over 0.7.0.** It fails a fifth as many writes, but it evicted healthy owners where 0.7.0 did not.
No run ran away. Nor do the cheaper records and new windows show beside the early build: one build's runs differ twofold, and two runs each cannot rule out a loss.

**Slow machines set the tail.** With cells of five the median stays at 4 to 5 s, but for the run with wanted records. In the run of 22.5 s, each of the last six cells had a needed voter on a machine that lost 26 to 56% of its time in the burst, and three of those were full in the calm already.
Wanted records took as long as the rest, at 15.4 s, since nothing brings them forward yet.

So what stands in the way, in this order, is:

1. Cells of 20 sites. The fleet splits them by itself, but the drill's fault comes first.
2. Voters and heirs on machines that have no time to give, which placement does not see, and cells that need every survivor.
3. Renewals that wait behind a burst. Evictions are rarer, and were not traced.
4. The calm, which takes half of all cores.

## A third question

Why are healthy owners evicted there, and what are the calm's packets? One machine has shown neither. After that, as the layout, the dealing and the order of work change: what does each gain on real machines?

Once the slice passes with default settings: does the grown fleet, or has it loops that the slice lacks? Only its full size has shown those.
[The new layout on real machines](new-layout-on-real-machines.md) has the answers.
