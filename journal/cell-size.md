# How many sites a cell stores

## The problem

When a region goes dark, each of its cells sends all its values to the heirs and then commits all their
first writes, through one leader. Smaller cells share that burst among more leaders and connections.
But each has fewer writes to put in a round of replication, and its own pulses and renewals to hear,
all day long.

## The options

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

## The choice

In the undisturbed runs, halving the cell takes 0.1 to 0.3 s off the gap and makes each write cost 30 to
40% more processor time. Halving it again gains 0.1 s for another 30%. The cost is paid always and the
gain on the day a region fails, so the default is 20.

It is a close call. At 20 the gap of a whole region sits on its target of 3 s, not under it, and when
the machine was short of processors (the first round of the first table) small cells suffered far less.
A fleet with processors to spare can set `sites_per_cell: 10`. We did not measure cells above 20 here.
