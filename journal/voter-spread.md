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
