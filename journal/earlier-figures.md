# Figures of 0.4.0 and 0.5.0

The manual gave these until 0.6.0. Unless they name a release, they are from builds of 0.4.0, whose default cells had 5 to 7 sites and not 20.
**Bold** figures missed the targets of their time. [Past runs](past-runs.md) has those of 0.3.0, and [the manual](../docs/performance.md) today's.

## On eight cores

taskset -c 0-7 kestrel drill region-dark --regions 5 --sites 20 --records 65000 --writes 3300

| Three runs each, alternately, on an idle AMD EPYC | 0.5.0 | 0.4.0 |
|---|---|---|
| Write gap p99, s | 1.95, 1.91, 1.98 | 2.11, 1.88, 1.82 |
| Processor time of the whole drill, s | 118, 115, 117 | 141, 131, 126 |

## On a full machine

kestrel drill region-dark --regions 8 --sites 40 --records 208000 --writes 10560 --reads 960 \
        --handoffs 21 --hosts 16000 --queries 544 --calm 10s --fault-for 40s

On ten cores of an idle AMD EPYC, with `taskset -c 0-9`. The larger fleet adds `--repair`, and has `--sites 48` and the load in proportion.
Its runs took a repair as done once each group had been seen whole within 5 s. The drill requires all at one moment, which is not measured at this size.

| Runs | False failovers | Write gap p99, s | Processor time, s |
|---|---|---|---|
| 0.5.0, five | 0 | **3.36**, 2.91, **3.16**, 2.49, **3.27** | 887 to 1,056 |
| 0.4.0, five, alternately | **6,499** in the first, then 0 | **10.8, 3.34, 3.39**, 2.86, **5.57** | 1,327 to 1,882 |
| 0.5.0, 384 nodes, three | 0 | **3.79, 3.88, 4.46** | 1,287 to 1,901 |

Those are builds from before the last fixes of 0.5.0, and **the result does not always repeat**. The newest build passed one run of three, with a stall of 94 s. One **collapsed** with nothing else running,
and one beside other work had **649** false failovers. On another such machine, neither 0.4.0 nor 0.5.0 finished any of three runs in 420 s. With other work, both runs of 384 nodes **collapsed** too.
[The journal](bugs/mass-false-failovers.md#runs) has every run.

## Each fault on a small cluster

kestrel drill region-dark

With no flags, nine sites share three cores of a busy machine, and 1,000 records move. The write gap's p99 was 1.86, 1.72 and 1.84 s.
Other drills at their default sizes, as the worse of two runs, in seconds:

| Drill | Longest write gap | Longest stall |
|---|---|---|
| `pause-owner` | 1.94 | 0.16 |
| `region-cut` | 1.88 | 0.56 |
| `heirs-die` | 3.49 | 0.35 |
| `backbone-split` | 1.87 | 1.01 |
| `parents-stopped` | 2.24 | 1.75 |
| `stalled-disks` | 2.13 | 4.15 |
| `rolling-restart` | | 1.41 |
| `link-cut`, `power-cut` | | 0.36, 7.59 |

## On other networks

kestrel drill region-dark --regions 3 --sites 20 --records 39000 --writes 2000

Each ran on five or six cores of a shared virtual machine, in turn with 0.3.0. Seconds at p99: the median of three runs, and the worst.

| With | Write gap | 0.3.0 | Target | Stall |
|---|---|---|---|---|
| Nothing more | 1.94 (1.97) | 2.27 (2.49) | | 0.45 (0.46) |
| `--site-cpu 0.15` | **2.32** (2.40) | | 2.2 | 0.43 (0.47) |
| `--site-bandwidth 100Mbit` | **2.87** (2.89) | 5.59 (7.94) | 2.5 | 0.47 (0.50) |
| `--loss 0.01` | **2.11** (2.21) | 2.43 (2.65) | 2.0 | 0.36 (0.36) |
| `--round-trip 250ms` | 2.35 (2.41) | 2.99 (3.11) | 2.6 | 0.47 (0.47) |
| The drill `site-dies`, and its longest gap | **1.80** (1.81) | 1.86 (1.99) | 1.7 | **0.63** (0.77) |
| The drill `region-deaf` | 7.05 (7.11) | | | 0.26 (0.31) |

A calm write takes 17 ms beyond the quorum's round trip at p50, and 36 ms at p99.
One run of `drill blips --regions 5 --sites 3 --fault-for 30m`, on two cores, had 660 blips. No record moved and no write failed, but **600 leases fell into doubt**; each controller has 200. That was with a TTL of 1.6 s.

## Handoffs

kestrel drill handoff --regions 5 --sites 20 --records 65000 --writes 3300

Half of 100 handoffs a second go to any controller of the fleet, over links of 80 to 250 ms. The target is four round trips of the farthest, 1 s.

| Write gap, s | p50 | p99 | Longest |
|---|---|---|---|
| `Handoff` alone | 0.29 | 0.88 (**1.30**) | 0.89 (5.13) |
| After `PrepareHandoff` (`drill prepared-handoff`) | 0.25 | 0.62 (0.62) | 0.63 (0.63) |

## Large homes

kestrel bench growth --records 650000

All records, of 1 KiB each, are in one home. Nine nodes share 12 cores, with no delay between them. No step should take over ten times as long with ten times the records.

| Step, s | 65,000 | 650,000 |
|---|---|---|
| Create and fill | 5.7 | 27 (28) |
| Restart a voter | 0.48 | 2.5 (2.6) |
| Catch up from an empty disk | 2.0 | 8.3 (8.5) |
| The leader and all owners die, until heirs hold every value | 1.8 | 4.5 (4.7) |
| Restart that leader | 0.56 | 2.1 (2.2) |
| Move the home to another cell; it takes no requests during the copy | 1.5 | 13 (14) |
| Read every record back, at once | 0.57 | **7.1** (7.2) |
| And again | 0.48 | **5.3** (6.3) |
| Peak memory of a node, MB | 371 | 2,175 (2,349) |

## Simulated traffic

Both run the real cores on a virtual clock, so they give bytes and delays but no CPU. Each is one run.

    go run ./experiments/renewals -sites 200 -cells 30

With 200 sites in each of three regions, a site sends 26 datagrams and 3,586 bytes of renewals a second. Once every controller holds records
in every cell, it sends 34 and 6,516. The bytes between regions then grow from 1,052 to **2,427**; the target is twice.

    go run ./experiments/searchdesigns -regions 15 -hosts 150000 -queries 5000 -for 3s

For 3,000 sites, the search of 0.5.0 sends 202,000 messages and 79 MB a second, of which the busiest node receives 284 kB. At p99 a query that is met in its own region
takes 253 ms, a fleet-wide one 259 ms, and reports are 1.4 s old.

## Search's headroom

kestrel drill region-dark --regions 3 --sites 20 --records 39000 --writes 1980 --hosts 3000 --queries 1020 --calm 8s

That is 17 queries a second for each site, as 50,000 would be among 3,000; no fleet of that size has run at this rate. Three runs on five cores, with their data in memory, refused
no query and had no false failover. In the calm a broad query took 3 to 6 ms at p50 and **74 to 110 ms** at p99, and reports were 1.2 s old at p99. The write gap's p99 was 2.09 to 2.19 s, and the stall's **0.87 to 1.47 s**.

## Overload

Three runs of `kestrel drill NAME` on five cores of a shared machine, with data in memory except under the memory cap. Each figure is a run's worst flood.

| Drill | Throughput kept; target 80% | A modest controller's p99 over its calm's; target 2 | Calm again; target 5 s |
|---|---|---|---|
| `overload`, at 2, 5 and 10 times capacity | 87, **78**, 93% | **2.7, 3.1, 2.3** | At once |
| `overload-large` | 83, **78**, 90% | 1.8, **2.9**, 1.9 | At once |
| `greedy-readers` | | 1.7, **2.4, 2.2** | At once |
| `dead-cell` | | 1.8, 1.2, 1.8 | 0, 0.5, 0.5 s |
| `memory-cap` | | **8.9, 6.6, 5.5** | 0.5, 4, 0.5 s |

No node was killed, and no modest controller had a doubt or a failed call. Within a minute of the deletes in `disks-fill`, the fullest disk held 21, 120 and 18 MB, where 137 are allowed.

## Beside other systems

| | Kestrel | etcd | Consul | MUSIC |
|---|---|---|---|---|
| Unit of failover | A session and all its records, in one entry | A lease; at most 1,000 revocations a second | A session, whose locks others may then take | Each key |
| Shortest practical detection | 1.6 s, overlapping the election | 2 s, restarted by each election | 10 s, which it may double | The contender's choice, on wall clocks |
| The store rejects stale writes | Always | In a transaction | In a transaction | No |
| Standbys are pushed the values | Yes | No | No | No |
| Scales by | More cells | More clusters, routed by the user | More datacenters | More Cassandra nodes |
| Transactions | Within one home | Across all keys, with history | Across keys | One key |
| In production | No | Widely | Widely | In ONAP |

Consul and MUSIC were not measured: their columns come from their source and documentation.

## Early builds of 0.6.0, in full

The manual keeps only a part of these tables.

### On small machines

kestrel drill fleet --dir DIR --region ... --sites 60 --records 117000 --value-bytes 200 --max-value-bytes 4096 \
        --writes 5940 --reads 594 --creates 30 --deletes 12 --handoffs 12 --hosts 9000 --queries 300

Sixty one-core virtual machines in three regions, 80 to 100 ms apart, each run three sites and their load. Tunnels on the same cores join them.
Each row is one run of a build of 0.6.0. The target is 2.2 s.

| Sites a cell | Write gap p50 / p99, s | Stall p99, s | Machines busy in the calm: mean; most |
|---|---|---|---|
| 20 | 2.62 / **3.58** | 0.40 | 29%; 78% |
| 20, with 1% loss | 3.01 / 3.53 | **0.59** | 34%; 74% |
| The same | 3.17 / 3.78 | **0.54** | 34%; 86% |
| 5 | 2.21 / **2.53** | **0.44** | 39%; 86% |

### 1,000 sites on one machine

kestrel drill region-dark --regions 5 --sites 200 --records 650000 --writes 33000 --hosts 50000 --queries 1700

The burst and the region's return fill all 32 cores. Six runs each, in turn, on two machines. Two of 0.5.0's did not finish, while their host withheld the most time.
**Three of ours failed:** the first, fourth and fifth refused 1, 23 and 287 searches in the calm, and the first evicted healthy owners.

| | Two builds of 0.6.0 | 0.5.0 | Target |
|---|---|---|---|
| False failovers | **7,800**, then none | None | None |
| Write gap p99, s | **3.86, 2.59, 2.52; 3.85, 3.45, 2.52** | 2.66, 3.33; 2.90, 3.06 | 2.1 |
| Stall p99, s | **1.8 to 3.6** | 1.8 to 2.8 | 0.4 |
| Doubts, thousands | **55 to 391** | 1,194 to 2,184 | 0.65 |
| Nodes' cores in the calm | **14.7, 12.7, 12.7; 16.1, 18.3, 14.0** | 20.0 to 20.4 | Half |

### Planned maintenance

Single runs of 0.6.0 on two cores of an AMD EPYC, with regions 80 to 250 ms apart. No write failed, and no record moved twice.

| `kestrel drill evacuate` | Records moved | Safe to stop after | Longest write, draining | And once switched off (target 0.5 s) |
|---|---|---|---|---|
| `--client-tls` | 1,000 | 8.7 s | 0.43 s | 0.25 s |
| `--regions 5 --sites 2` | 600 | 12.8 s | 0.41 s | 0.25 s |
| `--regions 5 --sites 4 --records 20000 --writes 800` | 4,000 | 14.8 s | 0.52 s | 0.16 s |
| `--round-trip 200ms` | 1,000 | 14.5 s | 1.30 s | 0.27 s |

`kestrel drill rolling-upgrade --next bin/kestrel-next --client-tls --sites 5,2,2` restarts every node five times, and keeps each region down for 3 s.
No lease moved or fell into doubt, and no write failed. The longest took 1.3 s, and 1.1 s with `--fault-for 12s`.

### Each operation through each interface

kestrel bench operations --python python --period 200ms

Milliseconds for one caller in one run of 0.6.0, with nine nodes on eight cores and no delay between them. The CLI starts a process for each operation. A watch runs from
the start of a put until the watcher has the value.

| | Go | gRPC | HTTP/JSON | CLI | Python |
|---|---|---|---|---|---|
| acquire | 3.3 | 2.8 | 2.6 | 33 | 3.6 |
| release | 2.0 | 1.8 | 2.3 | 21 | 3.4 |
| handoff | 3.3 | 3.7 | 4.0 | 32 | - |
| put 1 KiB | 1.9 | 2.4 | 2.6 | 27 | 3.3 |
| put 1 MiB | 23 | 18 | 37 | 55 | 46 |
| get 1 KiB | 1.0 | 0.9 | 1.0 | 27 | 1.6 |
| get 1 MiB | 7.8 | 6.8 | 23 | 67 | 30 |
| watch 1 KiB | 2.6 | 2.4 | 3.8 | 3.1 | 5.2 |
| watch 1 MiB | 34 | 26 | 64 | 65 | 60 |
| batch 256 of 1 KiB | 8.2 | 7.9 | 15 | - | - |
| batch 256 of 15 KiB | 74 | 68 | 97 | - | - |
| list 10 | 1.3 | 1.2 | 1.7 | 26 | 2.5 |
| list 100,000 keys | 292 | 312 | 1,590 | 815 | 1,770 |
| list 100,000 of 1 KiB | 1,480 | 1,550 | 4,980 | 2,990 | 5,930 |
| search, 10 hosts | 11 | 11 | 11 | 24 | 11 |
| search, 5,000 hosts | 9.1 | 17 | 60 | 59 | 69 |

With `--wan` a quorum's round trip is 80 ms. An acquire, a handoff, or a put, get or watch of 1 KiB then takes 81 to 84 ms. Unless it trusts near clocks, a search waits for a round trip to the farthest region.

| 1,000 Go callers on one key, a second | No delay, 0.6.0 | `--wan`, 0.4.0 |
|---|---|---|
| Writers | 47,500 | 7,360 (7,320) |
| Readers, alone on their node | 12,400 | |
| Readers, beside other clients | | 4,170 (3,970) |
| Watchers | 42,500 | 9,680 (9,320) |

### Python and Java

make build java-programs && sudo go run ./bench/languages -measure dark -runs 3
    go run ./bench/languages -measure rate

A build of 0.6.0 on three cores of a busy AMD EPYC. In the dark region, each language has three owners of one record each, and a run's figure is their median.
The rate is one lease's, on loopback, with 2,048 writes of 128 bytes in flight.

| | Go | Python | Java | Target |
|---|---|---|---|---|
| Write gap in a dark region, s | 1.88, 1.70, 1.72 | 1.89, 1.70, 1.73 | 1.90, 1.71, 1.73 | Within 0.1 of Go |
| Thousands of writes a second, data in memory | 110, 131, 207 | 20, 22, 21 | 59, 85, 65 | Python 5, Java 20 |
| On a shared disk: the median of six runs (worst) | 121 (31) | 23 (8) | 53 (**9**) | |

With `go test ./client/leader -bench Cut`, the next leader starts 2.39 s after a cut, and within 2.42 s in eight runs, with no overlap. The target is 3 s.
