# The timings of 0.6.0

Every run of the release's last measurement, on 32-core AMD EPYC virtual machines that ran nothing else. 0.5.0 is `6d0dab86`.
[The figures of 0.6.0](figures-of-0.6.0.md#workloads) have the commands. Times are seconds unless marked, and a verdict goes by the median of three.

## The reference

0.6.0 is `7d458e26`. The runs are in order. "Withheld" is how long the machine's processors waited for their host, in all.
Each run that finished moved all 130,000 records, with no violation and no false failover.

| Build | Withheld | Gap p50 / p99 / longest | Stall p99 / longest | Doubts | Healthy owners' failed writes | Verdict |
|---|---|---|---|---|---|---|
| 0.5.0 | 674 | | | | | None: our limit of 190 s ended it during its last checks. 131,300 leases had been inherited |
| 0.6.0 | 275 | 2.53 / 3.91 / 4.01 | 4.44 / 80.3 | 921,160 | 2,391 | Passed |
| 0.5.0 | 195 | 4.13 / 5.45 / 5.56 | 2.38 / 5.53 | 3,188,239 | 0 | Failed: in the calm, 8 searches refused and most answers flagged |
| 0.6.0 | 29 | 2.52 / 3.72 / 3.78 | 3.75 / 48.7 | 706,454 | 116 | Failed: in the calm, 4 searches refused |
| 0.5.0 | 8 | 2.33 / 2.86 / 3.06 | 2.32 / 4.22 | 2,141,586 | 0 | Failed: in the calm, 1 search refused and most answers flagged |
| 0.6.0 | 15 | 2.39 / 3.42 / 10.10 | 3.45 / 45.3 | 230,625 | 78 | Passed |

| In the calm | 0.6.0 | 0.5.0 |
|---|---|---|
| Nodes' cores | 17.98, 19.12, 17.21 | 21.13, 21.07 |
| A write beyond its round trip, p50 / p99, ms | 160 / 2,440, 126 / 254, 121 / 241 | 160 / 822, 114 / 818 |
| A node with no replica, MB at most | 55, 53, 54 | 56, 50 |
| The same, % of a core | 1.3, 1.4, 1.3 | 1.6, 1.6 |

**0.6.0 shows no shorter gap here, and its stalls are worse.** In every run some record stalled for 45 s or more and healthy owners' writes failed, which 0.5.0's did not.
The cause has not been looked for. In the quietest pair 0.5.0 had the shorter gap too. 0.6.0 has fewer doubts and uses 0.85 of the processor time.

## Beside etcd

0.6.0 is `97bd07e1`, as is etcd's benchmark (`-run handmade,lease`). Each of three rounds ran 0.5.0, etcd and 0.6.0 in turn. All drills passed, with no doubt and no failed write.

| | 0.6.0 | 0.5.0 | etcd, hand-made | etcd, leases |
|---|---|---|---|---|
| Gap p50 | 2.12, 2.00, 2.05 | 2.43, 2.30, 2.10 | 2.41, 2.94, 2.63 | 5.59, 5.57, 5.59 |
| Gap p99 | 2.36, 2.14, 2.17 | 2.66, 2.43, 2.22 | 3.38, 3.32, 3.49 | 6.68, 6.57, 6.88 |
| Longest gap | 2.37, 2.18, 2.21 | 2.76, 2.46, 2.23 | 3.39, 3.32, 3.50 | 6.69, 6.58, 6.90 |
| Stall p99 | 0.26, 0.22, 0.24 | 0.57, 0.28, 0.25 | | |
| A calm write at p50, ms | 98, 97, 97 | 99, 99, 98 | 85, 86, 85 | 85, 85, 85 |
| Beyond its round trip, p50 / p99, ms | 16 / 33, 16 / 32, 16 / 32 | 17 / 36, 17 / 34, 16 / 31 | | |
| Nodes' cores | 7.33, 7.09, 7.08 | 7.80, 7.46, 6.41 | | |

The median gap is 0.64 of etcd's best recipe. The gain on 0.5.0, 0.26 s, is less than the range of 0.5.0's runs, whose two slower turns had more time withheld (62, 23 and 2 s).

## Full cells and small drills

`97bd07e1` alone. The first two ran side by side, and then the other six, each on cores of its own and all on one disk. All passed, with no doubt and no failed write.

| Drill | Cores | Gap p50 | Gap p99 | Longest | Stall p99 |
|---|---|---|---|---|---|
| Full cells, `--site-cpu 0.15` | 16 | 2.58, 2.37, 2.35 | 2.87, 2.65, 2.72 | 2.88, 2.68, 2.76 | 0.40, 0.35, 0.36 |
| Full cells, `--site-bandwidth 100Mbit` | 16 | 2.28, 2.32, 2.32 | 2.88, 2.85, 3.05 | The same | 0.59, 0.46, 0.59 |
| Full cells, `--loss 0.01` | 16 | 2.04, 2.19, 2.12 | 2.29, 2.43, 2.28 | The same | 0.28, 1.97, 0.31 |
| `site-dies --regions 3 --sites 20 --records 39000 --writes 2000 --sites-per-cell 20` | 8 | 1.68, 1.71, 1.63 | 1.69, 1.71, 1.63 | The same | 0.41, 0.31, 0.36 |
| `controller-crash --records 5850` | 2 | 0.30, 0.28, 0.29 | 0.30, 0.28, 0.29 | The same | 0.12, 0.12, 0.11 |
| `region-dark --ttl 800ms --round-trip 20ms` | 2 | 0.74, 0.80, 0.82 | 0.75, 0.83, 0.82 | The same | 0.11, 0.08, 0.15 |
| `region-deaf` | 2 | 6.78, 6.28, 6.74 | 6.78, 6.28, 6.74 | The same | 0.21, 0.20, 0.20 |
| `backbone-split` | 2 | 1.79, 1.72, 1.75 | 1.80, 1.72, 1.75 | The same | 0.54, 0.42, 0.35 |

With loss, a calm write took 17 / 41, 17 / 68 and 17 / 36 ms beyond its round trip, at p50 / p99.

## The figures that these replace

Earlier builds of 0.6.0 gave the reference gaps of 3.86, 2.59, 2.52, 3.85, 3.45 and 2.52, beside 0.5.0's 2.66, 3.33, 2.90 and 3.06 and two runs that did not finish.
The first had 7,800 false failovers. It, the fourth and the fifth refused searches in the calm. Stalls at p99 were 1.8 to 3.6, and doubts 55,000 to 391,000.
