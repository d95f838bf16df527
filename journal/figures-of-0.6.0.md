# Figures of 0.6.0

The manual gave these until 0.8.0, and has [today's](../docs/performance.md). Unless they say otherwise, they are from builds of 0.6.0. Its defaults were five voters and larger cells, so the same commands now build another layout. The [glossary](../docs/glossary.md#measuring) defines the measures. Commas separate runs. Load is open loop, so latency runs from when a request was due.
Every drill's history was checked, and passed unless the text says otherwise. The journal has [earlier releases' figures](earlier-figures.md), and [three workloads with 0.7.0](cost-of-0.7.0.md).

## Workloads

Each is a `kestrel drill`, in which the first region goes dark. Single machines are AMD EPYCs. Regions are 80 to 250 ms apart.

| Name | Machines | Drill |
|---|---|---|
| Reference | 32 cores | `region-dark --regions 5 --sites 200 --records 650000 --writes 33000 --hosts 50000 --queries 1700` |
| Beside etcd | 32 cores | `region-dark --regions 3 --sites 200,60,60 --records 208000 --writes 10560 --client-tls` |
| Full cells | 16 cores | `region-dark --regions 3 --sites 80 --records 156000 --writes 7920` |
| One site | 8 cores | `site-dies --regions 3 --sites 20 --records 39000 --writes 2000 --sites-per-cell 20` |
| Small fleet | 60 of one core | `fleet --sites 60 --records 117000 --writes 5940 --reads 594 --creates 30 --deletes 12 --handoffs 12 --hosts 9000 --queries 300` |
| Fleet | 128 of four cores | `fleet --sites 200,300,350,400,450,400,450,450 --uneven --records 2000000 --writes 100000 --reads 10000 --creates 500 --deletes 200 --handoffs 200 --hosts 150000 --queries 5000` |
| Half fleet | 500 of one core | The same, with `--sites 200,186,186,186,186,186,186,184` and half of each load |
| Grown fleet | 256 of four cores | The fleet, with `--controllers 10 --records 20000000 --writes 500000 --sites-per-cell 5` |

The fleets run [across virtual machines](../docs/drills.md#across-machines), with `--value-bytes 200 --max-value-bytes 4096`. Full cells and small failovers ran side by side on cores of their own, and other drills on a few cores of a busy machine.

## Failover

The write gap at p99, in seconds. Where 0.5.0 has a figure, it ran in turn on the same machines. A verdict goes by the median. [The journal](release-timings.md) has the commits and details.

| Workload | Write gap | 0.5.0 | Target | Verdict |
|---|---|---|---|---|
| Reference | 3.91, 3.72, 3.42 | 5.45, 2.86 | 2.1 | Missed |
| Beside etcd | 2.36, 2.14, 2.17 | 2.66, 2.43, 2.22 | 1.8 | Missed |
| Full cells, `--site-cpu 0.15` | 2.87, 2.65, 2.72 | | 2.1 | Missed |
| Full cells, `--site-bandwidth 100Mbit` | 2.88, 2.85, 3.05 | | 2.4 | Missed |
| Full cells, `--loss 0.01` | 2.29, 2.43, 2.28 | | 2.2 | Missed |
| One site, the longest gap | 1.69, 1.71, 1.63 | | 1.8 | Met |
| Small fleet, with a calm and a fault of 6 s each | 2.29, 2.43, 2.31, 2.32, 2.27, 2.29 | | 2.2 | Missed |
| Small fleet, with 1% loss | 3.39 | | | |
| Half fleet | 3.47 | | | |
| Half fleet with 1% loss; also with clocks 6 s apart and owners paused | 3.96; 3.88 | | | |
| Fleet | 3.30, 5.82, 3.29 | 4.02, 11.9 | 1.9 | Missed |
| Fleet, with 1% loss | 4.14 | | 2.2 | Missed |
| Fleet, `--fault cut` | 4.37 | | 1.9 | Missed |
| Grown fleet | 28, 17.3 | | 5 | Missed |
| `region-dark`, on one core | 1.82, 1.93, 1.78 | | | |
| [`region-dark --ttl 800ms --round-trip 20ms`](short-ttl.md) | 0.75, 0.83, 0.82 | | 0.9 | Met |
| `controller-crash --records 5850` | 0.30, 0.28, 0.29 | | 0.4 | Met |
| `region-deaf` | 6.78, 6.28, 6.74 | | 7 | Met |
| `backbone-split` | 1.80, 1.72, 1.75 | | 1.9 | Met |
| [`handoff`](slowest-requests.md#a-second-look), with no fault | 0.83 to 0.87 | | 1 | Met |

**Some of these runs failed.** [The journal](fleets-with-permits.md) has every run across machines, worse ones too.

- The reference's second run refused searches in the calm, as did both of 0.5.0. Its third had a longest gap of 10.1 s. The host withheld time in the first run listed of each, and another run of 0.5.0 did not finish in time.
- The fleet's second run and its cut refused searches in the calm, while the machines' hosts withheld 13 to 14% of their time.
- In the grown fleet's first run, 602 grants took over 15 s and 490 leases moved wrongly. Its second refused two searches in the calm, and 36 records changed owners in the set-up.

| Other records, during the failover | Result | Target | Verdict |
|---|---|---|---|
| Stall at p99 in the reference, s | 4.44, 3.75, 3.45; the longest 80, 49, 45 | 0.4 | Missed |
| In full cells with `--site-cpu` | 0.40, 0.35, 0.36 | 0.4 | Met |
| In full cells with `--site-bandwidth` | 0.59, 0.46, 0.59 | 0.4 | Missed |
| In full cells with `--loss` | 0.28, 1.97, 0.31 | 0.4 | Met |
| When the backbone splits | 0.54, 0.42, 0.35 | 0.4 | Missed |
| When one site dies | 0.41, 0.31, 0.36 | 0.4 | Met |
| In the small fleet, the half fleet and the fleet | 0.24, 0.32, 0.30 | 0.4 | Met |
| The same with 1% loss | 1.35, 0.72, 0.65 | 0.4 | Missed |
| Failed writes in the reference | 2,391, 116, 78 | | |
| Doubts in the reference | 921,000, 706,000, 231,000 | 650 | Missed |
| Doubts in the fleet | 2,486 to 20,086 | 2,000 | Missed |

## Overload

| Drill | Result | Target | Verdict |
|---|---|---|---|
| `overload`: writes saved at 2, 5 and 10 times capacity | 99, 100 and 96% of the peak | 80% | Met |
| A memory cap, or a full disk | Refuses, and runs on | The same | Met |
| `late-answers`: messages | 0.8 times the calm's | 1.2 | Met |
| [One bad site](slow-sites.md): other sites' writes at p99 | Up to 4 times the calm's | 2 | Missed |
| `cases/run.py overload/squeeze`: writes saved while half the processor time is gone | 13, 18% | 25% | Missed |
| While a fifth is gone | 59% | 70% | Missed |
| From 10 to 25 s after that | 100%, and no eviction | 95% | Met |
| [`evacuate`](earlier-figures.md#planned-maintenance), four runs of 600 to 4,000 records | Safe to stop after 9 to 15 s; longest write 1.3 s | 2 s | Met |

## Cost

The first three rows are the reference as `drill calm`, with `--warmup 12s --calm 8s`. With processor time to spare, nodes cost no less than 0.5.0's.

| Measure | Result | 0.5.0 | Target | Verdict |
|---|---|---|---|---|
| All nodes, cores | 15.3, 15.3, 14.2 | 21.4, 21.1, 21.7 | Half | Missed |
| A node with no replica, mean % of a core | 1.15, 1.16, 1.10 | 1.54, 1.57, 1.57 | | |
| The largest such node, MB | 49, 50, 50 | 54, 53, 49 | | |
| All nodes in the reference's own short calm, cores | 18.0, 19.1, 17.2 | 21.1, 21.1 | Half | Missed |
| The largest such node in the fleet | 76 MB and 2.5% | | 45 MB and 1.2% | Missed |
| A write in full cells beyond its round trip, p50 / p99, ms | 16 / 33 | | 15 / 40 | Missed at p50 |
| The same with 1% loss | 17 / 41, 17 / 68, 17 / 36 | | 25 / 130 | Met |

One cell of [dense records](compact-records.md), on three cores of a busy machine:

| Measure | Result | 0.7.0's design | Target | Verdict |
|---|---|---|---|---|
| A voter's live memory for a record with a key of 22 bytes (`BenchmarkDenseCollection`) | 180 B | 440 B | | |
| Its process's growth for each of a million records, [at rest](lone-messages.md#a-quiet-voters-memory) (`bench/peers`) | 253 B | 915 B | 200 B | Missed |
| Writes of 1 KiB per core-second to 130,000 records (the same) | 14,400, 17,000, 14,600 | 10,500, 13,600, 13,700 | Twice Valkey's 23,200 | Missed |
| Nodes' time for each record that fails over | 76, 67 µs | 107, 86 µs | 40 µs | Missed |

For sizing, these are [single runs](grown-fleet.md) of 15 to 100 sites with values of 1.3 kB. Their cells had five sites and five voters. A witness adds no copy.

| A site with | Cores | Mean memory | Largest voter | At 3,000 sites |
|---|---|---|---|---|
| One controller, 650 records and 33 writes a second | 0.02 | 60 MB | 80 MB | 0.04 cores and 2.4 Mbit/s |
| Ten controllers, 6,667 records and 167 writes | 0.06 | 160 MB | 300 MB | 0.08 cores and 10 Mbit/s |
| The same, with half held at other sites | 0.1 | 160 MB | 460 MB | |

With cells of 20 sites, the fleet's busiest voter used 0.23 of a core and its largest 150 MB.

## Search

[The journal](search-time.md) has the method of these single runs.

| Measure | Result | Target | Verdict |
|---|---|---|---|
| A near query with `--trust-near-clocks`, p99 | 6.8 ms | 10 ms | Met |
| Processor time of a default query, at 30, 113 and 340 a second in one of 15 regions | 3.1, 1.5 and 0.84 ms | 1 ms | Met only at 340 |
| Processor time of [a count over 45,000 hosts](search-counts.md), at 300 a second, in three runs | 0.70 to 0.93 ms | 1 ms | Met |
| Fifty agents, at their node | 0.6 of the cost of a call for each report | Half | Missed |
| [The fleet](fleets-with-permits.md) with `--queries 50000 --trust-near-clocks` | 49,554 a second, but 14 were refused and 595 writes failed | 50,000 | Missed |

## Beside etcd

    cd bench/etcd && sudo go run . -run lease,handmade,cost,kestrel-cost

etcd 3.7.5 is [tuned](../bench/etcd/README.md), and carries only the dark region's 130,000 records. All ran on the 32-core machine.

| Measure | Kestrel | etcd | Target | Verdict |
|---|---|---|---|---|
| Write gap at p99, s | 2.36, 2.14, 2.17 | 6.68, 6.57, 6.88 with leases; 3.38, 3.32, 3.49 with a [hand-made recipe](etcd.md) | Half | Missed: 0.64 |
| A calm write at p50, ms | 98, 97, 97 | 85, 86, 85 | | |
| Writes of 1 KiB per core-second, in a saturated cell | 12,693 | 3,270 | Five times | Missed |
| The same in batches of 128 | 24,648 | 5,595 | Five times | Missed |

## Operations

    kestrel bench operations --python python --period 200ms

These are milliseconds for one caller in one run, with nine nodes on eight cores and no delay between them. Across regions, add the quorum's round trip.

| | Go | HTTP/JSON | Command | Python |
|---|---|---|---|---|
| Acquire | 3.3 | 2.6 | 33 | 3.6 |
| Put 1 KiB | 1.9 | 2.6 | 27 | 3.3 |
| Put 1 MiB | 23 | 37 | 55 | 46 |
| Get 1 KiB | 1.0 | 1.0 | 27 | 1.6 |
| Watch 1 KiB | 2.6 | 3.8 | 3.1 | 5.2 |
| List 100,000 keys | 292 | 1,590 | 815 | 1,770 |
| Search, 5,000 hosts | 9.1 | 60 | 59 | 69 |

### Python and Java

    make build java-programs && sudo go run ./bench/languages -measure dark -runs 3
    go run ./bench/languages -measure rate

| On three busy cores | Go | Python | Java | Target | Verdict |
|---|---|---|---|---|---|
| Write gap, s | 1.88, 1.70, 1.72 | 1.89, 1.70, 1.73 | 1.90, 1.71, 1.73 | Within 0.1 of Go | Met |
| Thousands of pipelined writes a second, with data in memory | 110, 131, 207 | 20, 22, 21 | 59, 85, 65 | 5 and 20 | Met |
| The worst of six runs on a shared disk | 31 | 8 | 9 | 5 and 20 | Missed by Java |

## Targets not measured

- 3,000 sites on 1,000 one-core machines.
- No doubt in any workload's calm, or in 30 minutes of blips.
- The wait of a search for a region that has been dark for 6 s.
