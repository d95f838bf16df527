# Where a cell's five voters go

## The problem

A cell must outlive its own region. Two voters at home leave exactly a majority when that region
goes dark, so every commit of the failover waits for the slowest survivor. Fewer at home leave one to
spare. [placement.md](placement.md) works out the round trips on paper; this is the measurement.

    kestrel drill region-dark --regions 5 --sites 20 --records 65000 --writes 3300 --voter-spread 1-2-2

That is one cell of the reference's size in each region. The three spreads ran side by side, three
times, on a 32-core virtual machine (`18a30a5`). Its host withheld 13%, 0% and 4% of the processors' time
during the three rounds, so the second figure of each three is the cleanest.

## The options

| Spread | Write p50, ms | Write p99, ms | Grant gap p99, s | Write gap p99, s | Others' stall p99, ms |
|---|---|---|---|---|---|
| **2-2-1** | 98, 98, 99 | 141, 142, 144 | 2.33, 1.99, 2.24 | 2.99, 2.44, 2.54 | 185, 151, 162 |
| 1-2-2 | 99, 99, 100 | 143, 146, 150 | 2.19, 2.03, 2.02 | 2.88, 2.44, 2.57 | 219, 151, 165 |
| 1-1-1-1-1 | 112, 110, 113 | 210, 195, 202 | 3.34, 2.08, 2.26 | 4.19, 3.31, 3.20 | 273, 208, 209 |

No run had a violation, a false failover or a failed write.

## The choice

Five regions lose on both counts. A majority always includes two other regions, so a calm write's p99
is 40% longer, and the write gap is 0.7 to 1.2 s longer and misses its target of 3 s in every run.

The drill cannot tell 2-2-1 from 1-2-2. The spare voter bought no speed, which is to be expected on a
network where no survivor is slow. So the choice rests on what else can fail:

- Under 2-2-1 a cell stops if one more voter fails before repair. With `--repair`, every group had five
  voters again after 35 s in each of three runs.
- Under 1-2-2 the same holds after the loss of either backup region, and the death of the one home site
  takes the leader out of the region.

Sites die more often than regions, so 2-2-1 is the default. We did not measure 1-2-2 with packet loss or
with one slow survivor, where its spare voter should help.

## Again, for a second fault

A cell that has lost two voters with a region [stops if a third reboots](bugs/reboot-after-region-loss.md) in the next 3 s. We ran the same drill with permits, five spreads side by side on 32 quiet cores, three times.
The first round's host was busy. The calm's latencies are left out: the write beat was still wide from the set-up.

| Spread | Write gap p99, s | Of five regions, those whose loss leaves no voter to spare |
|---|---|---|
| **2-2-1** | 2.42, 1.98, 2.09 | Its own, and its successor |
| 1-2-2 | 2.64, 2.11, 1.99 | Two others |
| 1-2-1-1 | 2.82, 2.10, 2.09 | One other |
| 2-1-1-1 | 2.45, 2.18, 2.03 | Its own |
| 1-1-1-1-1 | 3.25, 2.05, 2.05 | None |

1-2-2 would pass the case that shows the bug, which darkens the cell's own region. But it only moves the stall to the cells of healthy owners, and as many of them. And it pays at the commoner fault.
In `site-dies`, with three regions of 20 sites, other records stalled for 0.45, 0.45 and 0.60 s at p99, against 0.31, 0.25 and 0.32, and for up to 1.0 s against 0.6. The dead site's own records moved 0.15 s sooner.

1-1-1-1-1 no longer costs much of the gap, but needs five regions, and still costs [every write](placement.md) 45 to 65% on a measured map.

## Six voters

Over three regions, any five voters leave some region with two. What helps is an even number: with six, a write is on four, so three proofs meet every majority. After a region's loss and a reboot three have proof,
and the rebooted one catches up and is the fourth. That is the rule by which [four voters](second-failure.md) already recover, so the replica needed no change, and nothing is assumed of the rebooted disk.
A write still waits for the nearest region only, though for both voters there.

In the simulator each region went dark in turn, and each other voter rebooted 0.5 s later, with its disk and with an old one:

| Spread | Stalled |
|---|---|
| 2-2-1 | 12 of 20 |
| 1-2-2 | 12 of 20 |
| 2-2-2 | 0 of 24 |

On real processes the unchanged case passed with six, in 9.3 s. One pair of drills of 15 sites, at the same moment on crowded cores, gave six voters 5% more processor time and memory, 18% more datagrams, and a gap of 2.12 s against 2.05.

`voter_spread: 2-2-2` now founds such a cluster. **It is not the default.** The burst must reach three followers and not two, where links already limit it; a split into halves stops both; existing clusters
could follow only by a restore; and it has not run on a large fleet.

We also let six voters drop a silent one, as five do, so that they would outlive a death next. The simulator's check that a write is on a majority failed at once, and rightly: five commit with three, and
[a quorum's size must never change](fixed-quorum-size.md). Of 500 random seeds with six voters one failed, by [a bug that five have too](bugs/copy-from-rebooted-winner.md).
