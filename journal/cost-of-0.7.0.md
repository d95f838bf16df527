# What the fixes of 0.7.0 cost

0.6.0 (`92e3fd7f`) and 0.7.0 ran in turn, three times each, on a virtual machine of 32 cores that ran nothing else. Each build ran its own drill, of [the manual's workloads](../docs/performance.md#workloads).
The builds of 0.7.0 were `8ea69dc8`, and for the reference `d2622579`. They lack the last fixes to sidecars, cancels, restores and feeds.

| Workload | Measure | 0.6.0 | 0.7.0 |
|---|---|---|---|
| `region-dark` | Write gap at p99, s | 1.86, 1.86, 1.77 | 1.87, 1.86, 1.75 |
| | Writes per core-second | 860, 861, 739 | 819, 741, 751 |
| Beside etcd | Write gap at p99, s | 2.85, 2.24, 2.28 | 2.28, 2.41, 2.32 |
| | A calm write at p50, ms | 100, 97.5, 97.5 | 98.2, 98.1, 97.7 |
| | Writes per core-second | 1,179, 1,477, 1,510 | 1,409, 1,388, 1,478 |
| | Memory of all nodes, GB | 16.6, 16.5, 16.6 | 17.0, 17.0, 17.0 |
| | Core-seconds withheld by the host, over both drills | 138, 51, 7 | 89, 87, 3 |
| Reference | Write gap at p99, s | 3.43, 3.53, 2.71 | 2.67, 2.59, 2.64 |
| | The longest, s | 3.52, 3.55, 2.80 | 2.67, 2.60, 8.78 |
| | Writes per core-second | 1,847, 2,115, 2,130 | 2,018, 1,956, 1,735 |
| | Memory of all nodes, GB | 68.4, 57.6, 57.1 | 61.7, 59.5, 60.6 |
| | False failovers | 11,050, 0, 0 | 0, 0, 0 |
| | Failed writes of healthy owners | 89,752, 0, 11 | 602, 0, 0 |
| | Searches refused before the fault | 50, 0, 0 | 0, 8, 72 |
| | Core-seconds withheld by the host | 757, 12, 20 | 109, 2, 29 |

All twelve runs of the first two workloads passed. Their only clear cost is 3% more memory.

**The reference failed in all three runs of 0.7.0, and in the first of 0.6.0.** No run broke a promise of safety. The drill of 0.6.0 does not fail for its 11 failed writes, as today's would.
By the medians 0.7.0 does 8% fewer writes per core-second there, and takes 5% more memory. The 602 failed writes and the refused searches were not traced.
