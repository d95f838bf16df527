# How many sites a cell stores

## The problem

When a region goes dark, each of its cells sends all its values to the heirs and then commits all their
first writes, through one leader. Smaller cells share that burst among more leaders and connections.
But each has fewer writes to put in a round of replication, and its own pulses and renewals to hear,
all day long.

## On one large machine

All runs are on a 32-core virtual machine, three for each row, and all passed.

One cell of the reference's size in each region, with the three sizes side by side (`18a30a5`). The host
withheld 13%, 0% and 4% of the processors' time in the three rounds.

    kestrel drill region-dark --regions 5 --sites 20 --records 65000 --writes 3300 --sites-per-cell 10

| Sites a cell | Grant gap p99, s | Write gap p99, s | Writes per core-second | Datagrams a second between regions |
|---|---|---|---|---|
| **20** | 2.70, 2.03, 1.98 | 4.03, 2.47, 2.52 | 871, 958, 859 | 2,900 |
| 10 | 2.16, 1.95, 2.07 | 2.60, 2.19, 2.31 | 655, 687, 624 | 5,300 |
| 5 | 2.17, 1.92, 2.03 | 2.33, 2.08, 2.17 | 506, 533, 494 | 10,100 |

A whole reference region, with each drill alone on the machine and the sizes taking turns (`6f76cf6`):

    kestrel drill region-dark --regions 3 --sites 200,60,60 --records 208000 --writes 10560 --client-tls

| Sites a cell | Grant gap p99, s | Write gap p99, s | Writes per core-second |
|---|---|---|---|
| **20** | 5.01, 2.68, 3.00 | 5.34, 2.98, 3.17 | 931, 1,015, 1,020 |
| 10 | 2.69, 2.59, 2.89 | 2.87, 2.87, 3.05 | 724, 737, 759 |

The 5.34 s was the first drill on a fresh machine, and cells of 10 never ran first, so it is no evidence
for either size ([etcd.md](etcd.md) has another like it).

There, halving the cell took 0.1 to 0.3 s off the gap and made each write cost 30 to 40% more, so 0.3.0 chose 20. That machine hid
what matters at the edge: a leader that has only one core, or one narrow link.

## On small machines

60 one-core machines with three sites each, one run for each row. A packet costs about 100 µs there, and the host withholds up to 40% of
a busy machine's time, so p99 follows the two or three unluckiest machines.

| Build | Sites a cell | Write gap p50 / p99, s | Calm: mean / busiest machine | Packets a second for each machine |
|---|---|---|---|---|
| 0.3.0 | 20 | 4.13 / 6.75 | 32 / 71% | 1,104 |
| `5c129e4`, before the successor won its elections | 8 | 2.83 / 5.56 | 46 / 85% | 1,298 |
| | 5 | 2.88 / 4.71 | 50 / 88% | 1,458 |
| | 3 | 2.89 / 6.08, and false failovers in the set-up | 60 / 94% | 1,829 |
| `cbda852`, with longer batches and one lane of renewals | 8 | 2.42 / 3.23 | 34 / 66% | |
| | 5, two runs | 2.13 / 3.37, 2.12 / 2.93 | 39 / 72% | |

Three regions of 20 sites on four shared cores, with 100 Mbit/s for each site (`77b4286`, the sizes taking turns):

    kestrel drill region-dark --regions 3 --sites 20 --records 39000 --writes 600 --site-bandwidth 100Mbit --sites-per-cell 10

| Sites a cell | Write gap p50, s | p99, s | Calm cores | Datagrams a second between regions |
|---|---|---|---|---|
| 20 | 3.78, 3.93, 3.67 | 4.11, 4.19, 4.75 | 1.18, 1.08, 1.06 | 590 |
| 10 | 3.22, 3.15, 3.00 | 3.57, 3.41, 3.21 | 1.43, 1.19, 1.38 | 980 |
| 5 | 2.72, 2.58, 2.60 | 3.35, 3.09, 3.48 | 1.53, 1.50, 1.68 | 1,820 |

## Five everywhere lost

We first made 5 the default for every region (`f1817b7`). A fleet of 3,000 sites then had 600 cells, and collapsed before any fault: reads,
handoffs and surveys from any site to any cell made 19,000 handshakes a second, and every reaction to lateness added more. We had counted
what a cell costs by itself, and not what it costs each node that deals with it. Nodes now dial far less, and we tried again on 250 one-core machines: 750 uneven sites in eight regions, 50 of them dark, one run each.

| Sites a cell | Write gap p50 / p99, s | Mean machine in the calm |
|---|---|---|
| 0.3.0, with 20 | 2.93 / 3.68 | 42% |
| 10 | 2.37 / 3.53 | 40% |
| 5 for a region's first 20 sites, then 10 (`2079b4c`): about 7 in the dark region | 2.28 / 2.94 | 41% |
| 5 | 2.32 / 2.81 | 45% |

Only each lost cell's leader and its neighbour were full, so the gap follows the cell's size.

## The choice

A region's first 20 sites get a cell for every 5, and the rest one for every 7 (`864dfb3`). A small region needs small cells to have
several leaders at all. A large one has many leaders anyway, and its fleet pays for each cell at every node. With 10, a region of 200 sites would have had cells of 9 and missed 3 s.

## Cells that grow

Sites are only a guess at a cell's size. So a region also measures each home's *burst*: its values, and 1 KiB a record for the work of dealing it.
When its cells average 1.5 times the 16 MiB that they should have, it adds cells, and the balancer that evens rates evens sizes too.

- **Two balancers can undo each other.** A move for size may therefore not make the busier of its two cells busier. The sorted rates then
  never rise, so the moves end. Letting idle cells fill up to the rate at which a cell counts as busy would, by our sums, have undone the drill `skewed-load`.
- **An upgraded fleet with few records** would keep its cells of 20, because 0.3.0 saved its default as if it had been chosen. The root replaces
  a saved 20 once, and a site's home counts as no smaller than its share of the weights. A fleet of 33 sites founded by 0.3.0 went from 3 cells
  to 9 and moved 21 homes within 75 s of its restart, while 3,450 writes ran with no failure or doubt.
- **Under load**, a region of 25,000 records and 375 writes a second split its one cell into three and moved six homes in 10 s: no failed write,
  no doubt, and the slowest write took 0.64 s. The threshold was half as high then.
- Cells are never merged, and a region has at most one for two sites.
