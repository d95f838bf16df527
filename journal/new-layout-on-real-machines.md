# The new layout on real machines

**The grown fleet no longer collapses, but it still fails.** With default settings its write gap is 22 s where it was 189, and it evicts 985 healthy leases where it evicted 1.2 million. The target is 5 s and none.
The slice passes, in 7.2 s. [The questions](slices-after-the-cure.md#a-third-question) were written first, and [the commands and machines](where-the-time-goes.md) are those of 0.7.0's table.
Every run is listed, and each is one run. [runs/new-layout](runs/new-layout) has the whole output of six.

## The grown fleet

| Build | Voters | Machines | Write gap p50 / p99 / longest, s | Evictions | Others' failed writes | Grants after 15 s | Doubts: before the calm; from then on | Busy in the calm | Nodes' cores |
|---|---|---|---|---|---|---|---|---|---|
| 0.7.0 | 5 | 500 | 17.2 / 189 / never | 1.2 million | 5.4 million | 453,778 | | 62% | 236 |
| `d74ac569`, `--voter-spread 2-2-1 --rest-limit 40s` | 5 | 493 | 5.61 / 16.5 / 25.0 | 1,122 | 16,252 | 3,963 | 0.5 and 1.6 million | 64% | 235 |
| `66038a21`, **defaults** | 6 | 500 | 6.51 / **22.0** / 29.3 | 985 | 20,779 | 15,976 | 4.2 and 4.5 million | 73% | 267 |

No write was lost, and no fence repeated. The two new runs had different machines, and `--recovery 10s`. **Neither came to rest before its fault.**
A start before the first of them was given up in its set-up, since seven machines could open no new links. They were then left out, and the others took their sites.

### Where the time went

The limit is about 3.2 s, counted as for 0.7.0. The drill's own count gives 4.8 and 3.3 s, but it subtracts a calm that was not calm here. Seconds until half, 90% and all were done:

| | Five voters | Defaults |
|---|---|---|
| Leader elected, of the lost cells | 1.33 / 1.48 / 1.63 | 1.42 / 1.64 / 2.50 |
| Expiry committed | 1.71 / 1.86 / 2.15 | 1.83 / 2.18 / 2.63 |
| Values delivered, of the heirs' machines | 8.10 / 14.5 / 20.5 | 9.65 / 14.0 / 23.7 |
| First writes saved | 10.2 / 16.4 / 25.0 | 11.1 / 20.5 / 29.3 |

Per cent of the cores, from 1.2 s until 90% were done:

| Voters | Machines | Nodes | Controllers | Sending | On disk | Withheld | Idle | Nodes' threads queued | Mbit/s in / out |
|---|---|---|---|---|---|---|---|---|---|
| 5 | All, in the calm | 23 | 7 | 27 | 1.2 | 6 | 36 | 1.9 | 65 / 66 |
| | The lost cells' 119 voters, in the calm | 25 | 6 | 30 | 1.4 | 4 | 33 | 2.2 | 85 / 65 |
| | Those, in the burst | 32 | 7 | 36 | 0.8 | 9 | 15 | 7.2 | 112 / 83 |
| | 272 other heirs | 27 | 7 | 31 | 1.0 | 7 | 27 | 3.6 | 68 / 74 |
| | The other 72 | 20 | 7 | 22 | 1.0 | 7 | 43 | 1.3 | 33 / 59 |
| 6 | All, in the calm | 26 | 6 | 31 | 1.3 | 8 | 27 | 3.5 | 78 / 79 |
| | The lost cells' 160 voters, in the calm | 30 | 6 | 34 | 1.4 | 8 | 21 | 4.5 | 101 / 85 |
| | Those, in the burst | 32 | 6 | 35 | 1.0 | 9 | 17 | 6.8 | 120 / 95 |
| | 271 other heirs | 26 | 7 | 29 | 1.1 | 8 | 30 | 3.5 | 71 / 82 |
| | The other 36 | 20 | 6 | 24 | 1.1 | 8 | 40 | 1.5 | 41 / 76 |

**The last were last because their machines were full before the fault.** With defaults, the last cell's busiest voter was 80% busy in the calm with only 5% withheld, and had 22 threads queued in the burst.
The table of last cells files a record under its owner's site, so only its first row is sure.

### What stands in the way

1. **The calm, in the regions that inherit.** Backup voters go to near regions. So machines in three of those were 81% busy and took in 12 to 14 MB/s, while the farthest region's were 51% busy and took in 3.3. The planner evens load only within a region.
2. **The sixth copy.** It adds a fifth to the calm's bytes. [A sixth voter that keeps only hashes](six-voters.md#the-options) would keep the promise without it.
3. **Lateness still starts work.** In the 107 s before the default run's fault, leaders gave way about 230 times. About 900 replicas were copied from the start until the fault. Touches took 3 to 4 s, which would explain the doubts. Which causes which was not traced.
4. **The stewards' surveys do not finish** on so busy a fleet. Most regions were never "measured", so status had no forecast.
5. **Small messages.** Renewals are 155,000 to 182,000 a second, from 100,000 with cells of 20. A packet seems dearer here than on the slice: sending takes 27% of the cores against 18%, for a sixth more packets.
6. **Heirs are still ended for their cell's slowness.** In the burst, permits ran out in cells whose commits took 3 s. Right after the fault, nodes in all regions also waited 2 to 3.6 s for sponsors.
   We suspect that the third sponsor's way back had gone cold, as these machines' tunnels do after 30 s.

## The slice

| Machines | Build | Voters | Flags and switches | Write gap p50 / p99 / longest, s | The burst's core-seconds | Doubts | Verdict |
|---|---|---|---|---|---|---|---|
| A | `688cab47` | 5 | `--sites-per-cell 5` | 4.37 / 7.69 / 8.21 | 147 | 23,219 | Failed: 72 evictions in the set-up |
| | | 5 | The same, `1-2-2` | 3.71 / 12.6 / 14.6 | | 269,237 | Passed |
| | | 5 | The first, with `--writes 80000` | 3.88 / 9.93 / 10.4 | | 20,088 | Passed |
| B | `a04e9e47` | 5 | `--wanted 0.01`: those took 6.30 | 5.26 / 8.66 / 10.0 | 231 | 5,069 | Passed |
| | | 5 | `--warmup 60s` | 3.78 / 7.86 / 8.16 | 163 | 1,970 | Passed |
| | | 5 | Beside a profiler | 3.31 / 5.19 / 5.37 | 121 | 51 | Passed |
| | | 5 | One thread for each process | 3.40 / 6.17 / 6.43 | 120 | 59 | Passed |
| C | `fb5514b7` | 5 | | 4.23 / 8.90 / 9.40 | 204 | 43 | Passed |
| | | 6 | | 5.03 / 10.6 / 12.0 | 256 | 100 | Passed |
| | | 5 | `--wanted 0.01`: 9.35 | 5.38 / 10.1 / 11.2 | 266 | 7,079 | Passed |
| | | 6 | `--wanted 0.01`: 9.23 | 6.52 / 17.2 / 19.4 | | 87,562 | Failed: 3,071 writes |
| | `ed04e55c` | 6 | No hand-over | 3.88 / 9.96 / 10.6 | 193 | 55 | Passed |
| | | 5 | No hand-over, standing aside or passing over | 3.46 / 6.13 / 6.78 | 137 | 61 | Passed |
| | | 6 | The same | 3.72 / 8.69 / 9.22 | 124 | 36 | Passed |
| | | 5 | No hand-over | 3.87 / 6.04 / 6.40 | 129 | 105 | Passed |
| | `66038a21` | 6 | **Defaults,** at rest after 37 s | 3.73 / **7.21** / 7.43 | 182 | 162 | Passed |
| | | 5 | `--wanted 0.01`: 7.62 | 4.92 / 11.6 / 12.5 | 281 | 17,073 | Passed |

The dark region stayed so for 14 to 20 s. The runs of `fb5514b7` waited 30 s for rest in vain, and those of `ed04e55c` did not wait. The slice's limit is 2.5 to 3 s, and its target 4.5.

- **No run has evicted anyone since a pressed node [asks for time in advance](one-order-of-work.md).** That is 14 runs. `experiments/eviction-trace.patch` showed the cause: sponsors gave a starved node only its TTL.
- **A rule that won on one machine lost here.** A starved new leader handed over to a fresher neighbour. But here every burst's leader starves, so 12 cells had 33 elections, and all that was in flight was sent again.
  Without the rule five voters took 6.0 s in place of 8.9. It is now `experiments/relieve-new-leader.patch`. Standing aside and passing over show no gain or loss.
- **Six voters are slower than five:** 7.2 to 10.0 s against 6.0 and 6.1, on the same machines and without that rule. They stay the default, since five [break promise 3](six-voters.md).
- **Asking for one record in a hundred makes the whole burst dearer:** 231, 266 and 281 core-seconds, where like runs took 121 to 163, 204 and 129. Those records gain little. We suspect the sessions and connections that the askers open to the lost cells. It was not traced.
- **Our wrong guess** was that the first run on new machines pays for untouched memory. The slow first runs had wanted records or the hand-over.
- **Wide-area packets are within half again of their floor:** on two machines two thirds were full segments. The profile is flat, and page faults take 5% of the cores in the burst.
