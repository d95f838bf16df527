# 0.8.0 beside 0.7.0

**Dense fleets fail over sooner. Thin ones are no quicker unless their nodes are short of processor time, stall other records up to three times as long, and cost 1.7 times the processor time. The reference now collapses, and Heavy still fails.**

0.7.0 (`1cd84bd9`) and this release ran in turn, on virtual machines of 32 cores that ran nothing else. Each build ran its own drill, of [the manual's workloads](../docs/performance.md#workloads).
Every run is listed, and passed unless the text says otherwise. No run that reached its verdict lost a write, repeated a fence or had a false failover. The manual's former figures are [here](figures-of-0.6.0.md).
All these commits lack the last fix to the steward's relief of busy leaders (`740dbc27`).

0.7.0's drill does not wait for the planner's rest. This one waited 21 s in Dense, by default, and 30 s in vain in Heavy. The reference's first run had `--rest-limit 60s`, and its others 0. The rest do not wait by default.

## The write gap

Seconds at p99. A verdict goes by the median. A star says that the host withheld over a tenth of the time.

| Workload | Commit | 0.8.0 | 0.7.0 | Target | Verdict |
|---|---|---|---|---|---|
| Dense | `90dc465d` | 5.00\*, 2.92, 2.85 | None\*, 4.62, none\* | 2.3 | Missed |
| | `166a123a` | 2.94 | 4.03 | | |
| Beside etcd | `90dc465d` | 2.46\*, 2.27, 2.28 | 3.36\*, 2.33, 2.24 | 1.8 | Missed |
| | `166a123a` | 2.26 | 2.15 | | |
| [The baseline's](baseline.md) 600 sites | `f629a979` | 2.41, 2.23, 2.42 | 2.66, 2.05, 2.19 | | |
| Reference | `166a123a` twice, `f629a979` | Collapsed each time | 3.05, and failed for 54 refused searches | 2.1 | Missed |
| With cells of 20 | `166a123a`, `f629a979` | 6.30, and failed for 2,820 writes; 2.71 | | | |
| Full cells, `--site-cpu 0.15` | `f9b2e756` | 2.30, 2.20, 2.29 | 4.48, 2.68, 2.73 | 2.1 | Missed |
| | `ec8df706` | 2.49 | 4.69 | | |
| Full cells, `--site-bandwidth 100Mbit` | `f9b2e756` | 2.57, 2.67, 2.48 | 2.64, 2.90, 2.60 | 2.3 | Missed |
| | `ec8df706` | 2.96 | 2.75 | | |
| A crash | `f9b2e756` | 0.295, 0.294, 0.292 | 0.278, 0.286, 0.282 | No slower | Missed by 12 ms |
| A TTL of 0.8 s | The same | 1.09, 0.71, 0.77 | 0.82, 0.69, 0.97 | No slower | Met |
| One site | The same | 1.72, 1.70, 1.63 | 1.75, 1.66, 1.77 | No slower | Met |
| A deaf region | The same | 6.80, 6.81, 6.78 | 6.83, 6.82, 6.24 | No slower | Met |
| A split | The same | 1.76, 1.77, 1.75 | 1.74, 1.81, 1.84 | No slower | Met |
| `region-dark` | The same | 1.80, 1.85, 1.72 | 1.69, 1.74, 1.78 | | |

Two runs of 0.7.0 in Dense were stopped after 240 s, before their verdicts. So only two of its runs can be compared, and one of those lost 10% of its time in the burst.
etcd took 4.15, 3.38 and 3.37 s with the hand-made recipe, and 6.80, 6.70 and 6.75 with leases. Kestrel's gap is 0.67 of its best. One more run of etcd was lost to a mistake in printing it.

## What got worse

Medians of the three runs, with 0.7.0 in brackets. For Dense those are its two runs with a verdict.

| Workload | Stall at p99, s | Doubts | Nodes' cores in the calm | Nodes' GB | A calm write at p50, ms |
|---|---|---|---|---|---|
| Dense | 0.76 (0.35, 1.07) | 15 (6; 9,624) | 7.6 (9.4, 10.0) | **22** (14) | **150** (113, 114) |
| Beside etcd | **0.54** (0.26) | 0 (0) | **12.0** (7.3) | 19 (17) | 106 (98) |
| 600 sites | **1.10** (0.37) | **4,571** (0) | **13.0** (6.8) | 37 (32) | 109 (98) |
| Full cells, `--site-cpu` | **0.99** (0.33) | 0, but 13,650 once (0) | **7.7** (4.5) | | 109 (101) |
| Full cells, `--site-bandwidth` | 0.58 (0.51) | 0 (0) | **8.7** (4.8) | | 111 (101) |
| `region-dark` | 0.32 (0.20) | 0 (0) | 0.4 (0.3) | | 97 (96) |
| A split | 0.39 (0.31) | 0 (0) | 0.5 (0.4) | | 101 (100) |

The cores are those of [smaller cells](cells-by-load.md). With cells of five and of 20, a profiled calm beside etcd had 164,000 and 89,000 wake-ups a second, and 53,600 and 38,000 packets. Applying writes cost the same in both.
The stalls, the doubts, and Dense's memory and slower writes were not traced.

**The reference collapses from its traffic's first seconds.** It saved 4,000 to 11,000 of its 33,000 writes a second, and evicted owners within 20 s. The three runs were stopped after 330, 140 and 120 s, and the last two never reached the fault.
With cells of 20 its calm took 15.7 and 16.3 cores, against 19.2 with 0.7.0. Those runs had 1.27 and 0.59 million doubts, against 0.42. In the first they began only when the region returned.

## Where the time goes in Dense

This is the second run of `90dc465d`, whose gap was 2.92 s at p99. **Its limit is about 1.85 s:** 1.59 s of timers and round trips, and the burst's 5 core-seconds in the kernel over 19.6 idle cores.
On one machine the drill gives each phase's median, p99 and longest, and no figure for 90%.

| Seconds until | Half | 99% | All | Floor |
|---|---|---|---|---|
| Leader elected, of four cells | 1.32 | 1.33 | 1.33 | |
| Silence detected | 1.53 | 1.54 | 1.54 | 1.29 |
| Expiry committed | 1.63 | 1.65 | 1.65 | 1.38 |
| Values delivered, of 132,323 records | 2.22 | 2.78 | 2.79 | 1.50 |
| First writes saved | 2.47 | 2.92 | 2.93 | 1.59 |

Cores of the 32, read from `/proc` ten times a second. About two are in no column.

| Seconds after the fault | Nodes, computing | Nodes, in the kernel: sending and syncing | The load and the test network | Waiting for the disk | Idle |
|---|---|---|---|---|---|
| The calm | 4.8 | 2.3 | 3.8 | 0.2 | 19.4 |
| 0 to 1.6 | 5.1 | 2.4 | 3.3 | 0.2 | 19.6 |
| 1.6 to 2.2 | 10.1 | 5.4 | 6.3 | 1.6 | 6.2 |
| 2.2 to 2.8 | 11.0 | 6.1 | 6.5 | 2.0 | 4.2 |
| 2.8 to 3.4 | 6.0 | 3.8 | 4.0 | 0.4 | 16.1 |

For 1.6 s the machine waits for timers. Then it is nearly full for 1.2 s, and there is no tail: the last records waited for others' work. The burst takes about 17 core-seconds in all, which would fill the idle cores for 0.9 s.
So only less work for each record will help here. The third run's figures are within about a core of these.

## Heavy

The lost cell has 66,600 records of 4 KiB. The target is 10 s, and 2.5 s for wanted records. Both are missed. The set-up alone takes 2 to 2.5 minutes.

| Commit | Cores | Flag | What happened |
|---|---|---|---|
| `ec8df706` | 16 | With and without `--wanted 0.01` | Both were stopped after 190 s, too soon to tell anything. The manual does not count them |
| `a5f3fc5e` | 16 | | All were granted after about 25 s, and written after 140. Stopped after 300 s |
| | 16 | `--wanted 0.01` | All were written after about 138 s, and some 7,400 leases had moved twice. Stopped after 300 s |
| `4ea94547` | 8 | | All were granted after about 30 s, and written after 118. A returned node was not ready 180 s after its return. Stopped after 410 s |
| | 8 | `--wanted 0.01` | **Failed:** 24,644 grants took over 15 s, and 41,335 writes of healthy owners failed. Grants took 27.5 s at p99, first writes 79.3, and wanted records 3.32 |
| 0.7.0 | 16; 8 | | Stopped after 190 s; failed in its set-up |

While the region is dark, 3,500 records a second are granted, or about 115 Mbit/s. It returns after 16 s, in mid-burst. Then all inherited leases fall into doubt for up to 20 s, and first writes go on at about 500 a second.
We suspect that the returning voters' copies take the same links. That was not traced.

## Cost

| Measure | Commit | 0.8.0 | 0.7.0 | Target | Verdict |
|---|---|---|---|---|---|
| A voter's memory for a record, B | `4ea94547` | 249, 348, 253 | Not run again: 915 before | 200 | Missed |
| Writes per core-second | `f629a979` | 15,785; 18,281; 19,022 | 15,714; 15,169; 18,145 | Twice Valkey's 20,564; 16,917; 21,872 | Missed |
| Nodes' time above the calm for each record that fails over, in Dense's last two runs | `90dc465d` | 96, 93 µs | | 40 µs | Missed |

The memory runs shared a disk with Heavy. The gain in writes lies within the runs' spread. The count over 45,000 hosts was not measured again.
