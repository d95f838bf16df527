# Where the time goes: 0.7.0 on 500 machines

A model-run measurement of `1cd84bd9`. **The usual fleet passes, at 1.5 times its limit. The grown fleet collapses.**

| Fleet | Sites | Controllers | Records | Writes a second | Hosts | Queries a second |
|---|---|---|---|---|---|---|
| Usual | 3,000 | 3,000 | 2 million | 100,000 | 150,000 | 5,000 |
| Grown | 3,000 | 30,000 | 20 million | 500,000 | 150,000 | 5,000 |

The first of eight regions goes dark, with a fifteenth of the records.

There were 500 virtual machines of two cores, with six sites each, since 1,000 were not to be had. Regions were 80 to 250 ms apart, with an MTU of 1,500.
Tunnels on the same cores join the machines, so packets are dear. Their hosts withheld 8% of the time on average, and 30 to 60% from a few.
Every run is listed, and each is one run. [runs/fleet-0.7.0](runs/fleet-0.7.0) has each run's whole output, and `experiments/fleettable` the tools that made the figures.
`kestrel drill fleet` now prints such tables itself, and `bench/fleet.sh` has the command.

| Fleet | Sites a cell | Write gap p50 / p99 / longest, s | Limit, s | False failovers | Others' failed writes | Calm write p50 / p99, ms | Busy in the calm |
|---|---|---|---|---|---|---|---|
| Usual | 20 | 2.18 / **2.55** / 3.48 | 1.7 | 0 | 0 | 107 / 190 | 39% |
| Usual | 5 | 1.84 / 2.84 / 4.34 | 1.7 | 0 | 0 | 115 / 303 | 48% |
| Grown | 20 | 17.2 / **189** / never | 3.2 | 1.2 million | 5.4 million | 171 / 855 | 62% |
| Grown | 5 | 5.11 / 227 / never | 3.2 | 2.5 million | 8.6 million | 169 / 692 | 64% |
| Grown, with values of 16 B | 20 | 3.56 / 9.61 / 10.5 | | 1,969 | 258 | 138 / 523 | 56% |

No write was lost, and no fence repeated. In the two collapses 453,778 and 73,157 grants took over 15 s.

**The limit** is 1.58 s of timers and round trips, plus the burst's packets alone, spread evenly over the idle cores of the three regions that inherit.
A moved record cost 163 µs in kernels and tunnels, 101 in nodes and 18 in controllers. The usual fleet's 134,000 records have 229 idle cores, and the grown fleet's 1.34 million have 137.
A cheaper calm, fewer copies or more regions would lower it.

## Phases

Seconds until half, 90% and all were done. The first two rows count the lost cells, and the others the heirs' 232 to 246 machines.

| | Usual | With cells of 5 | Grown | Grown, cells of 5 | Grown, 16 B |
|---|---|---|---|---|---|
| Leader elected | 1.20 / 1.28 / 1.28 | 1.22 / 1.30 / 1.34 | 1.35 / 2.05 / 2.05 | 1.27 / 1.53 / 9.20 | 1.25 / 1.35 / 1.35 |
| Expiry committed | 1.55 / 1.58 / 1.58 | 1.49 / 1.51 / 1.63 | 1.72 / 2.30 / 2.30 | 1.76 / 2.29 / 18.0 | 1.72 / 1.78 / 1.78 |
| Values delivered | 2.03 / 2.37 / 3.08 | 1.65 / 1.82 / 2.22 | 136 / 172 / 186 | 4.82 / 106 / 140 | 3.27 / 6.75 / 7.56 |
| First writes saved | 2.26 / 2.53 / 3.47 | 1.93 / 2.82 / 4.33 | 176 / never | 9.37 / never | 4.72 / 9.99 / 10.5 |

## What the machines did

Per cent of their cores, from 1.3 s until 90% were done, or until 29 s. *Sending* is all the time of kernels and tunnels.

| Fleet | Machines | Nodes | Controllers | Sending | On disk | Withheld | Idle | Mbit/s in / out |
|---|---|---|---|---|---|---|---|---|
| Usual | All, in the calm | 11 | 4 | 15 | 0.6 | 8 | 61 | 15 / 15 |
| | The lost cells' 30 voters | 22 | 4 | 31 | 1.0 | 8 | 34 | 144 / 71 |
| | 208 other heirs | 13 | 4 | 17 | 0.7 | 9 | 56 | 21 / 29 |
| | The other 229 | 11 | 4 | 15 | 0.6 | 8 | 62 | 12 / 15 |
| Grown | All, in the calm | 23 | 7 | 23 | 0.7 | 8 | 38 | 62 / 62 |
| | The 30 voters | 35 | 8 | 35 | 0.2 | 13 | 8 | 95 / 62 |
| | 202 other heirs | 30 | 8 | 31 | 0.4 | 12 | 18 | 70 / 59 |
| | The other 235 | 25 | 7 | 26 | 0.6 | 8 | 33 | 50 / 64 |

In the usual fleet the heirs mostly wait, for timers and then for the 30 voters. What the voters wait for was not measured. Half of the fleet takes no part.

## Why the last were last

- **The usual fleet: slower machines.** The last heir's host withheld 74% of its time, and it had been dealt about as many records as the others. Five of the last six heirs were losing 25% or more in the calm already.
  With cells of five, seven of the eight last cells had a survivor that lost 24 to 65%, in the calm or the burst. After its region's loss a cell needs all three survivors, so more cells meet more slow machines.
- **The grown fleet: overload that feeds itself.** Two of the three heir regions went from 67% busy to 94 and 96% in 30 s, while the bytes that they sent *fell*. With cells of five, the far regions, which inherit nothing, went from about 60 to 79 and 88%.
  Evicted heirs' records were dealt again, leaders gave way 370 and 956 times, and 446 and 383 snapshots were installed.
- **Bytes are not all.** With tiny values a cell of 133,000 records still took 5 to 10 s.
- **The drill does not let the fleet settle.** With cells of 20 the regions began to split them during both grown runs: the logs have 629 and 1,095 first elections, where there were 161 groups. A real fleet would have done that long before, but nothing makes it wait for a failover either.

## A slice, for a seventh of the price

67 such machines, in regions of 10, 19, 19 and 19, all 80 ms apart. It has the grown fleet's density, and as many records for each heir. A run takes three minutes.

    kestrel drill fleet --region ... --sites 60,114,114,114 --round-trip 80ms --uneven --controllers 10 --records 2680000 --writes 67000 --reads 1340 --creates 67 --deletes 27 --handoffs 27 \
        --hosts 20100 --queries 670 --value-bytes 200 --max-value-bytes 4096 --fault-for 30s --recovery 20s --step-limit 2m

| Cells | Write gap p50 / p99 / longest, s | False failovers | Others' failed writes | Doubts | Busy in the calm |
|---|---|---|---|---|---|
| 20 sites | 6.50 / 13.0 / 13.5 | 5,858 | 317 | 129,625 | 56% |
| 5 | 3.92 / 8.18 / 8.30 | 0 | 0 | 2,173 | 60% |
| 5, `--voter-spread 1-2-2` | 3.72 / 6.81 / 7.25 | 0 | 0 | 80,357 | 64% |
| 2 | 4.40 / 44.8 / 50.2 | 0 | 8,192 | 1,047,213 | 69% |
| 5, with `--writes 100000`, on other machines | 5.12 / 12.9 / 24.1 | 0 | 17,520 | 105,232 | 65% |
| The same, with a prototype in which a full machine waits longer before it evicts | 3.82 / 7.98 / 8.87 | 0 | 0 | 267,115 | 61% |

It shows the gap, the failed writes and the first evictions, but **it never ran away.** So something that grows with the fleet, such as dials and handshakes, may feed the collapse too. Cells of two, which is where today's splitting ends at this density, are the worst.

## On one machine

Density alone does not collapse a machine that is half idle. This is 140 sites on 32 cores that ran nothing else, in turn with 0.6.0. All six runs passed.

    kestrel drill region-dark --regions 4 --sites 20,40,40,40 --uneven --controllers 10 --records 933000 --writes 23300 --reads 470 --creates 23 --deletes 10 --handoffs 10 \
        --hosts 7000 --queries 230 --value-bytes 200 --max-value-bytes 4096 --fault-for 30s --sites-per-cell 20

| Build | Write gap p99, s | Nodes' cores | Nodes' GB | Doubts |
|---|---|---|---|---|
| 0.6.0 | 6.92 (the host withheld time), 3.70, 3.26 | 10.9, 9.5, 7.8 | 13.9, 13.3, 13.4 | 38,520; 4; 8 |
| 0.7.0 | 3.61, 3.42, 3.45 | 9.2, 8.5, 8.8 | 13.5, 13.5, 13.7 | 28,902; 9,643; 6 |

**Narrow links do stop it.** In one run of `drill region-dark --sites 5,10,10 --records 333000 --writes 2000 --value-bytes 4096 --site-bandwidth 100Mbit`, on nine cores of a busy machine, none of 66,600 records was granted in the 16 s that the region was dark, and 26,640 were never written by an heir.
The fault came 4 s after the set-up. That fits a far voter that has fallen behind, but was not traced.
