# 0.8.0 beside 0.7.0

0.7.0 (`1cd84bd9`) and this release ran in turn, on virtual machines of 32 cores that ran nothing else. Each build ran its own drill, of [the manual's workloads](../docs/performance.md#workloads). The manual's former figures are [here](figures-of-0.6.0.md).

| Write gap at p99, s | Commit | 0.8.0 | 0.7.0 |
|---|---|---|---|
| Dense | `166a123a` | 2.94 | 4.03 |
| Beside etcd | `166a123a` | 2.26 | 2.15 |
| Reference | `166a123a` | Collapsed before the fault | 3.05, and refused searches |
| Full cells, `--site-cpu 0.15` | `f9b2e756` | 2.30, 2.20, 2.29 | 4.48, 2.68, 2.73 |
| Full cells, `--site-bandwidth 100Mbit` | `f9b2e756` | 2.57, 2.67, 2.48 | 2.64, 2.90, 2.60 |

## Heavy

In two runs of `a5f3fc5e`, grants took about 25 s, and the last first write about 140 s.
