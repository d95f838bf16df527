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
