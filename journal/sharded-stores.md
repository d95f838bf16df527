# Kestrel beside sharded stores, and beside what carriers need

A model-made study of `1cd84bd9`.

- **Kestrel fails over soonest:** 2.0 s, where Valkey takes 4.6 with the same timeout, NATS 7.9 and Oxia 16.
- **It needs the most memory for a record:** 890 bytes, with no value among them.
- **Its gap grows with the records of a cell,** even if few are wanted. Valkey's does not.
- **The targets' times are high enough, and their density is not.**

## Measured

Each system had five replicas on the same two cores, on loopback with no delay. Only Kestrel paid for TLS, between nodes.

| Peer | Settings |
|---|---|
| Oxia 0.18.0, built with Go 1.26 | Synced log, no notifications, a coordinator that never fails. One and five shards, larger caches and `GOGC=400` were tried |
| NATS 2.15.1 | A bucket with `sync_interval: always` |
| Valkey 9.1.0 | A cluster; `appendfsync always`, a scripted version check, `WAITAOF 1 2`. **It is not consensus:** a failover may choose a copy that lacks a write |

The driver is `experiments/peers`. Copy it into a checkout of that commit, and add Oxia's client and nats.go to `go.mod`. In namespaces of its own:

    peers -system NAME -program SERVER -dir EMPTY -measure cost|idle|memory|failover

**Other work crowded the machine,** with a load average of 40 to 200. † marks 230 to 1,000. Trust ratios and bytes, not single figures.

### Conditional writes of 1 KiB (`cost`)

Twenty clients keep 4,000 writes in flight. All servers' processor time counts.

| | Kestrel | Oxia | NATS | Valkey |
|---|---|---|---|---|
| Per core-second, 130,000 records | 7,419; 7,547; 9,791 | 2,026 to 2,663 | 4,253; 3,712; 4,690 | **12,404; 13,408** |
| With `-records 13000` | 34,435; 18,508; 7,638† | 6,771; 4,521† | 6,712; 3,937† | 18,159; 14,939† |
| 660 a second: p50, ms | **3.4 to 3.8** | 17 to 206 | 8 to 11 | 6 to 13 |
| p99, ms | **15 to 25** | 112 to 529 | 22 to 40 | 24 to 46 |
| Cores at that rate | 0.74 to 0.90 | 1.0 to 1.5 | 1.3 to 1.4 | **0.52 to 0.55** |

Ten times the records cost Kestrel half its rate in adjacent runs (18,508 and 9,791). I did not profile that. `kestrel bench cost` gave 5,203 in a crowded spell, and its batches were cut off at 110 s.

### Idle groups (`idle -groups N`, one run each)

| Cores of five nodes | 10 | 24 | 100 | One more group |
|---|---|---|---|---|
| Kestrel | 0.099 | 0.184 | Refused | 6.1 ms and 60 packets a second; 0.7 MB a replica |
| Oxia | 0.101 | | 0.356 | 2.8 ms, 0.1 packets; 0.8 MB |
| NATS | 0.053 | | 0.228 | 1.9 ms, 11 packets; 0.2 MB |

Kestrel allows four cells for each site, and its count includes four parents. The driver now rounds its 10 down to 9. Neither peer finished with 1,000 groups in 110 s. A Valkey shard is a process, so I left it out.

### Memory (`memory -records 1000000 -value-bytes 200`, one run each)

| Anonymous memory | Kestrel | Oxia | NATS | Valkey |
|---|---|---|---|---|
| Bytes a record, at the mean replica | **888**; 1,190 at the largest | 19 | 281 | 290, with the value |
| Creates per core-second | 7,193 | 16,485 | 10,296 | 35,348 |

Kestrel's records each have a lease, and the peers' do not. Oxia's cache, of up to 100 MB, was unfilled.

### The owner and the leader freeze (`failover -records 13000 -ttl T`)

Peers have one lock for all records, renewed every 200 ms where the client allows it. The heir polls for it.

| System | Timeout, s | First grant, s | All rewritten, s |
|---|---|---|---|
| Kestrel | 1.7 | 1.6 | **2.34, 2.01, 2.05, 1.95, 2.13†** |
| Kestrel | 0.7 | 0.5 to 0.6 | **1.31, 1.01, 0.92** |
| Valkey | 1.7 | 2.5 to 2.9 | 4.57, 4.60, 4.05 |
| Valkey | 0.7 | 1.05 | 2.12 |
| NATS, whose elections are fixed at 4 to 9 s | 2 | 5.9 to 7.9 | 7.86, 10.0, 7.83 |
| Oxia, whose client renews at most every 2 s | 3 | 14 to 16 | 16.2, 17.6, 16.3, 15.9 |
| Oxia with its timers shortened in the source | 1.7 | 3.1 | 4.51, 4.42 |

With wide-area delays, `kestrel drill site-dies --regions 3 --sites 2 --records 78000 --writes 660` moved 13,000 records in 4.01† and 3.18† s, and passed.

| With `-records 260000` | First grant, s | Last write, s |
|---|---|---|
| Kestrel, all rewritten | 1.5 | 12.6 |
| Kestrel, `-wanted-one-in 100` | 1.6; 2.5†; 1.9† | 3.8; 9.7†; 6.9† |
| The same, and the heir calls `Acquire` for them (`-ask`) | 1.7 | 4.7 |
| Valkey, one in 100 | 2.9 | **3.2** |

Valkey serves the wanted records 0.3 s after its lock. Kestrel needs 2.3 s or more, as they wait in one stream behind the others' values (`core/lease/record.go:268`). Asking did not help.

## Only read

Papers and web pages were read in excerpts. A blank means that I found no figure.

| System | Failover | Cost and size | Method | Source |
|---|---|---|---|---|
| Oxia | 0.2 to 0.3 s after a kill with resets | 50,000 inserts/s of 1 kB on six vCPUs; 100 million keys in 2.1 GiB | Keys on disk; a coordinator elects | Its site's `benchmarks.mdx` |
| NATS | 4 to 9 s | A warning from 1,000 groups a server | Raft for each stream | `raft.go`; Synadia's CLUSTER_003 |
| Dragonboat | | A million writes/s of 1 KiB on three 22-core machines; thousands of idle groups | Batching; a library only | README |
| TiKV | 10 s to elect; minutes for a region | Millions of groups | Idle groups sleep | `dr-solution-introduction.md`, `massive-regions-best-practices.md`, users' settings |
| CockroachDB | Support lasts 3 s; partitions heal in 20 s | Tested on 100 nodes | Liveness by store | `replication-layer.md`, its defaults |
| FoundationDB | 3.08 s at p50, 5.28 at p90 | 20,000 small writes/s in one process; 384 processes | Separate roles | `performance.rst`; its paper, second-hand |
| Valkey | Timeout of 15 s | 2,000 nodes, a billion requests/s | Gossip, asynchronous copies | valkey.io, partly second-hand |
| Aerospike | Detects in 1.5 to 2.5 s | 64 bytes a record | A fixed index entry | Its manual, sample settings |
| Physalia | | Millions of cells of seven | Placed near the client | NSDI 2020 |
| Shard Manager | | A million machines | Built for planned events, 1,000 times commoner than faults | SOSP 2021 |
| Slicer; Centrifuge | | 2 to 7 million requests/s; none | Assign ranges, not records | OSDI 2016; NSDI 2010 |
| Cisco's session store | | A million sessions or 5 GB a shard | Memory; callers try the next site | Common Data Layer guide |
| Oracle's subscriber store | | 64 million subscribers, 67,000 lookups/s | Copies at several sites | UDR benchmarking guide |

I found no figures for Nokia's or Enea's UDSF.

| Carriers | Figure | Source |
|---|---|---|
| Lines | 39 million at KDDI | Reports of its 2022 outage |
| Busy hour | Up to 45 service requests a device | Field data, reposted as "Managing LTE Core Network Signaling Traffic" |
| Storms | Nearly three times the traffic at Docomo; 61 hours at KDDI | Press; KDDI's notice |
| PFCP and GTP-C | Retry at 2.5 s, give up at 10 s | Open5GS's defaults |
| Service request, T3417 | 5 s | Open-source device stacks |
| Registration | 15 s, then a 10 s wait; 12 minutes after five failures | TS 24.501 |
| Best class of recovery; an outage | 5 to 6 s; 15 s | ETSI NFV-REL and TL 9000, through OPNFV |

## The targets, counted on paper

These are the targets that the project had for 0.7.0.

Forty million records over 3,000 sites are 13,000 a site, 20 times the fleet's. That is 267,000 in a default cell, as measured above. Cisco's limits suggest values of up to 5 kB.
Three voters would then push 1.3 GB: 3.6 s at 1 Gbit/s each, and 36 s at 100 Mbit/s. Yet only 2.5% of subscribers call during a gap of 2 s.

| Target | Verdict |
|---|---|
| Gaps of 1.8 to 2.6 s, none over 3.5 s | High enough: about one retry. Lower ones cross none of these timers |
| Grown fleet, none over 8 s | Too low. T3417 needs 5 s |
| Write rates | Enough. Two writes for each service request are the grown fleet's 0.025 a second for each record |
| Five times etcd | Too easy a rival. Aim for Valkey's rate with 130,000 records, about 1.5 times today's |
| Search | Not compared |
| **New: the wanted gap** | A record that has a request is written within **2.5 s** at p99, in cells of 267,000 records of 4 KiB on 100 Mbit/s. The rest may take a minute |
| **New: memory** | **200 bytes** a record at each voter |
| **New: a storm** | The dark region's 2.7 million subscribers register anew within 25 s, under three times the writes for ten minutes, with no doubt |
| **New: repair** | A time for regaining five voters at that density |

A UDSF (TS 29.598) also has timers, records that expire and search. Kestrel's records have none.

## Wrong guesses

I expected Oxia to be the closest rival. Here it reached under a third of its published rate, with five replicas for three and random updates for inserts. A disk in memory did not help it.

Early runs were unfair, and are left out. Valkey had lent two replicas to other shards, and its lone `WAITAOF` stalled. NATS sent reads to the frozen node. Oxia's client clung to it, which hid the shortened timers.

## Finds

No promise broke in these runs, so there is no case. These are limits of the design, which the driver shows.

| Kind | Trigger | What showed | Cause | Suggestion |
|---|---|---|---|---|
| Latency | An heir inherits 260,000 records of 1 KiB, and wants one in 100 | The last wanted write came 2.3, 5.1 and 7.1 s after the first grant, in 3 of 3 runs; the last two were crowded. With `Acquire`, 3.1 s in one run | By reading: grants and their values are one stream, in the order of `internal/core/lease/record.go:268` | Let an acquire of an inherited record overtake the stream, or push grants without values |
| Memory | A million records of 200 bytes | 813 to 1,200 MB at each replica, in one run. The manual allows for that | By reading: the wide struct at `internal/core/lease/record.go:12`, one for each record. No heap profile was taken | Keep only key, fence, version and owner for a calm record, and the rest in a side table |
| Cost | 130,000 records in a cell, not 13,000 | 9,791 writes per core-second, not 18,508, in adjacent runs | Not profiled; probably checkpoints | Measure cost at the grown density |
| A trap, documented | An heir calls `PutAsync` for each of 260,000 grants | "Too many operations unfinished" after 69,608 writes, in one run | The limit of 65,536 in docs/client.md, which `Capacity` may exceed | Say so under "Heirs" |
