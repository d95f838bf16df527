# Past runs

The measurements of release 0.3.0 (`b846b12`) and the builds before it, as its manual gave them. Defaults, targets and commands are those of
that time. [docs/performance.md](../docs/performance.md) has today's figures.

## Performance of failover

The **write gap** runs, for each record, from the fault to its new owner's first acknowledged write; the
**grant gap** ends when that owner holds the grant and the value. Load is open loop, with Zipf keys and 1 KiB
of random bytes, and every run's history is checked. Settings are the defaults: a TTL of 1.7 s, and 20 sites
to a cell. Figures are the median of three runs, with the worst in brackets, and bold ones miss their targets.

One virtual machine with 32 cores and one disk runs every node, the load and the test network (80 to
250 ms between regions). It is an AMD EPYC whose host has other tenants. Where the text says *older*, it is a
fresh one about a third slower. `bench/failover.sh LABEL DRILL FLAGS` prints a run's
figures on one line.

Other pages have the figures for 3,000 sites on separate machines,
single operations, cost and growth and search.

### A region goes dark

    kestrel drill region-dark --regions 5 --sites 200 --records 650000 --writes 33000 [--hosts 50000 --queries 1700]

This is the reference workload: 1,000 sites, of which 200 go dark, and 130,000 records to move. **It nearly fills the machine, so it
meets the target only while the host leaves the machine its full speed.** These runs have search, and passed with no violation, false
failover or failed write.

| | At full speed: `f448489`, one run | The same machine, slowed: `de6a5af`, two runs | Target |
|---|---|---|---|
| Write gap, p99 | 2.81 s | **5.3 and 6.3 s** | 3 s |
| Write gap, max | 2.84 s | **5.3 and 8.0 s** | 5 s |
| Grant gap, p99 | **2.52 s** | **3.5 and 5.3 s** | 2.06 s: the TTL and four round trips |
| Longest stall of other records, p99 | 0.37 s | **1.6 s** | 1 s |
| A write beyond the quorum's round trip, p50 / p99 | 7.5 / 17 ms | **122 / 719 and 106 / 515 ms** | 10 / 50 ms |
| Nodes with no replica: mean share of a core | 0.94% | 1.2% | 2% |
| The largest of them | 38 MB | **43 and 44 MB** | 40 MB |

At its slowest the machine failed both `f448489` and `d275aa2`, with tens of thousands of false failovers; the [journal](overload.md#one-machine-two-speeds)
lists every run.

At full speed the expiry is committed by 1.9 s. The rest is processor time: this one machine does the whole region's work beside a
steady load that already takes most of it ([journal/failover-burst.md](failover-burst.md)). More than half of a
small node's resident size is the program file, which the nodes share.

#### Against earlier builds

    kestrel drill region-dark --regions 3 --sites 200 --records 390000 --writes 5000

On the older machine, which this load does not fill. The last two columns ran alternately, and the first on another day. All runs passed.

| | `baseline` | 0.2.0 | `f3333c8` |
|---|---|---|---|
| Write gap, p99 | 2.69 s (**5.02**) | 2.61 s (2.66) | 2.34 s (2.35) |
| Grant gap, p99 | **2.55 s (3.40)** | **2.24 s (2.30)** | **2.18 s (2.18)** |
| Longest stall of other records, p99 | 0.38 s (0.78) | 0.22 s (0.27) | 0.17 s (0.18) |
| The largest node with no replica | | 40 MB (40) | 34 MB (35) |

Some of the gain over `baseline` is the drill's: it now lets a load process use up to four threads in the burst, and a
crowded node three, where each had one.

#### On a machine that is too small

The reference workload fills the older machine before anything goes wrong.

| | Verdicts | Write gap, p99 | A write beyond the round trip, p50 / p99 |
|---|---|---|---|
| Without search (`f3333c8`) | **Failed** two of three, with 1,344 and 1,950 false failovers | **4.5 s (5.7)** | **86 / 585 ms** |
| The same, 0.2.0, alternately | **Failed** two of three, with 859 and 1,767 | **7.9 s (9.7)** | **55 / 365 ms** |
| With search (`c6793eb`) | **Failed** four of five, with 650 to 2,370 | **4.5 s (5.5)** | **73 / 766 ms** |

No run had a violation. Writes keep their rate, because clients then send fewer and fuller messages. But a node that gets
no turn for longer than the TTL loses its controllers' leases. [journal/overload.md](overload.md) has the details.

### Other networks and faults

    kestrel drill region-dark --regions 5 --sites 20 --records 65000 --writes 3300

This has one full-sized cell in each region. Three drills of `f3333c8` ran at once on the older machine, on ten cores each.

| Change | Write gap, p99 | Target |
|---|---|---|
| None. The grant gap is 1.94 s (1.95) | 2.10 s (2.11) | 3 s |
| `--loss 0.01` | 2.28 s (2.35) | 4 s |
| `--round-trip 250ms` | 2.87 s (3.09) | 4 s |
| `site-dies`, the maximum | 1.90 s (1.99) | 2.5 s |
| `drain` (`3c09fda`) | 0.35 s (0.35) | Four round trips: 0.32 to 0.44 s |
| `--repair`: five voters again (`3c09fda`) | 35 s (35) | 90 s |

The site that dies leads a cell, whose other records wait 1.5 s for the election. Handoffs
have their own figures.

`kestrel drill blips --regions 5 --sites 3 --fault-for 30m` (1% loss, jitter and outages of up to 1 s; one run
of `d275aa2`, on four cores) had no false failover or failed write. [journal/ttl.md](ttl.md) has the curve of shorter TTLs.

### Beside etcd

    cd bench/etcd && sudo go run . -run lease,handmade
    kestrel drill region-dark --regions 3 --sites 200,60,60 --records 208000 --writes 10560 --client-tls

The same dark region of 200 sites, 130,000 records and 6,600 writes a second, on the same network with TLS, in
alternate runs on 24 cores. Both ride out a blip of 1 s. etcd 3.7.5 is [tuned](../bench/etcd/README.md), and carries only that
region's load; Kestrel (`fdcaa20`) also carries the other two regions'.

| p99, median (best to worst) | Write gap | Beyond detection |
|---|---|---|
| Kestrel | 2.37 s (2.33 to 2.44) | 0.69 s (0.69 to 0.70) |
| etcd, its best lease recipe | 6.58 s (6.02 to 6.61) | 0.82 s (0.80 to 1.09) |
| etcd, hand-made, without leases | 3.78 s (3.32 to 3.99) | 2.07 s (1.58 to 2.27) |

Kestrel's gap is 0.36 of the lease recipe's, and its time beyond detection 0.33 of the hand-made recipe's. The target for
both is a half. Its whole gap is 0.63 of the hand-made recipe's, since both must wait out the same blip. Kestrel's last
column is the p99 of the gap less that of detection; etcd's is taken record by record.

etcd wins on a write's latency: 83 ms at the median against 88, because Kestrel's leader gathers writes. It needs five
processes where Kestrel runs one at each site, and its transactions span all keys.

### Kestrel and the alternatives

| | Kestrel | etcd | Consul | MUSIC |
|---|---|---|---|---|
| Unit of failover | A session and all its records, in one entry | A lease. Moving records singly is limited to 1,000 revocations a second | A session, whose locks are released for others to take | Each key, by its own transactions |
| Shortest practical detection | 1.7 s, overlapping the election | TTL 2 s, restarted by each election | TTL of at least 10 s, which it may double | Chosen by the contender, on wall clocks |
| Stale writes rejected by the store | Always | If the writer wraps each write in a transaction | If the writer checks the session in a transaction | No |
| Standbys are pushed the values | Yes | No: they watch, then read | No | No |
| Scales by | More cells | More clusters, routed by the user | More datacenters | More Cassandra nodes |
| Transactions | Within one home | Across all keys, with history | Across keys | One key |
| In production | No | Widely, for years | Widely, for years | In ONAP |

Only etcd was measured. The other two columns come from a survey of their source and documentation.

## Performance across machines

The fleet workload is 3,000 sites, 2 million records, 100,000 writes a second, 150,000 hosts and 5,000 queries a second.
On 128 four-core machines it keeps every promise when 200 sites go dark or are cut off, and **the write gap of a dark region is
2.5 s** at p99. **On one-core machines it misses**: 11 s with a quarter of the fleet, and a failed run with all of it.

### Machines and method

Virtual machines with four AMD EPYC cores and 16 GiB, in regions of 9, 20, 14, 16, 16, 17, 18 and 18. The second region succeeds
the first, and has about 1.6 times the others' cores for each site. Tunnels with an MTU of 1,500 join them, at injected round trips of
80 to 250 ms. The tunnels run on the same cores and carry about 430 Mbit/s between two machines, and the machines' speeds differ.
Each runs 15 to 25 sites and their load, with the package's kernel settings. The load runs at niceness -10 with `GOGC=300`.
Nodes use TLS; clients do not.

The steps are those of a drill across machines, with this plan:

    kestrel drill plan plan --region ... --sites 200,300,350,400,450,400,450,450 --uneven \
        --records 2000000 --value-bytes 200 --max-value-bytes 4096 --writes 100000 --reads 10000 \
        --creates 500 --deletes 200 --handoffs 200 --hosts 150000 --queries 5000

The plan keeps busy sites on different machines, as a real fleet has them. After 15 s of measured calm the first region's processes
are frozen, and within 3 s it is partitioned too, for 20 s. Cut off alive, it is only partitioned. Clocks were within 4 ms.
**Each column is one run**, of `609b8bc`, and there was no other. The [journal](scaling-out.md#every-run) lists earlier builds'.

### A region goes dark

| | Dark | Cut off alive | Dark, 1% loss | Target |
|---|---|---|---|---|
| Verdict | Passed | Passed | Passed | |
| Operations checked | 11.3 million | 11.4 million | 11.3 million | |
| Violations, false failovers, failed writes of healthy owners | 0 | 0 | 0 | 0 |
| Records moved (all that had to) | 134,133 | 134,061 | 134,092 | |
| Write gap, p99 / max | 2.53 / 2.56 s | **3.27** / 3.30 s | 2.60 / 2.64 s | 3 / 5 s; with loss 4 / 6 s |
| Grant gap, p99 | **2.31 s** | **3.11 s** | **2.35 s** | 2.06 s |
| Stall of other records, p99 | 133 ms | 135 ms | 334 ms | 1 s |
| Calm write beyond the quorum's round trip, p50 / p99 | 6 / 14 ms | 6 / 14 ms | 22 / 141 ms | Without loss, 10 / 50 ms |
| Unprepared handoff over the whole run, p99 | 0.97 s | 0.88 s | **1.63 s** | 1 s on the farthest link |
| Search met in the region, p99 | 6 ms | 6 ms | **205 ms** | 20 ms |
| Fleet-wide search, p99 | 262 ms | 264 ms | **705 ms** | 300 ms |
| Age of reports in the calm, p99 | 1.3 s | 1.3 s | 1.4 s | 2.5 s |
| Calm answers flagged | 0% | 0% | 0.01% | 1% |
| Flagged answers from the fault on, p99 | 0.97 s | 0.97 s | 1.01 s | 1.1 s |
| Machines busy in the calm, mean / worst | 34 / 59% | 36 / 65% | 37 / 61% | |

Bold figures miss their targets. The cut is timed from the order to partition, which took 1.2 s to reach every machine; its new
leaders were elected 0.6 s later than in the other runs. The loss applied to all that a machine sent, also within its region.

In the dark run the ten lost cells had leaders after 1.3 s, and expiries were committed from 1.65 s on. The successor's machines then sent
300 to 400 Mbit/s each for a second, at about 55% busy, and dropped no packet. **Give the successor region bandwidth and CPU to spare.**

With 50,000 queries a second (`4df2963`, on 64 eight-core machines) there was no false failover, but nodes refused 1,543 queries,
14% of answers were flagged, and the gap was **7.1 s**.

### Load on a node

In the calm, as the mean share of one core and the mean resident size:

| | 3,000 sites | 750 sites, on one-core machines |
|---|---|---|
| All nodes | 2.4%, 58 MB | 3.8%, 56 MB |
| No replica | 1.3%, 40 MB | |
| Of those, relays, collectors and search's members | **3.4%, 45 MB** | |
| The rest of them | 0.9%, 39 MB | |
| A follower | 4.2%, 106 MB | |
| A leader | 10%, 129 MB | 16%, 124 MB |
| The busiest node | 16% | 20% |

The target for a node with no replica is 2% and 40 MB. Load does not grow with the region: its nodes' mean is 2.9% at 200 sites, and 1.7 to
2.7% at 450. On like machines (`02f65b7`), four times the sites raised it from 3.6 to 3.9%.

The root's leader used 1.8% of a core. In the runs of `02f65b7` its log had the same index 18 s before the fault and 8 s after
(`kestrel_replica_applied_index`). None of its voters was in the dark region.

### One-core machines

Each ran three sites and their load, and the hypervisor withheld up to 30% of a busy one's time. **A site that may lead a cell needs more
than a shared core.**

| | 250 machines, `d275aa2` | 1,000 machines, `a4d5645` |
|---|---|---|
| Plan | `--sites 200,400,150`, and a quarter of every count and rate | The whole fleet |
| Verdict | **Failed**, in search's ages | **Failed**: two loads gave up, so the checker gave none |
| Ownership | No violation or false failover; all 134,042 records moved. Six writes failed | 22 healthy sites were reported silent |
| Write gap, p99 | **11.2 s** | Unknown |
| Busiest machine in the calm | 88% | Over 97%, at relays |

On 250 machines the successor's busiest were at 100% from the expiry on. Their clocks had been set wrongly, up to 0.1 s apart, where the
check allowed 50 ms. It made 4,176 findings, and all 166 that it kept as examples fit that error. The run on 1,000 predates
collectors, which relieve the relays.

### Power and clocks

Three regions, 80 to 100 ms apart, each one one-core machine with five sites, and the load on three more (`--loaders`). The workload
is a hundredth of the fleet's, and the build `af88922`. A power loss drops unsynced writes, and the marks in shared memory are
cleared as in a reboot. Each row is one run.

| Fault | Result |
|---|---|
| Every node's machine loses power for 4 s | Passed. No write failed; the longest waited 8.9 s |
| One region's machine loses power for 18 s | Passed. All 5,816 records moved; write gap **4.0 s** at most |
| Each clock steps six times, by 2 s to 10 h either way, and a region freezes | Passed. All 5,814 records moved; write gap **6.1 s** at most |

The deployment guide was followed from the Debian package on six machines, to a failover in 1.9 s. They had no
systemd, sudo or ssh, so the unit's command was run directly as the user `kestrel`.

## Performance of operations

`kestrel bench` starts a cluster of its own with TLS on, and fails if any answer is wrong. It needs Linux,
and `--wan` needs root. `--json` prints one object for each line, and `--keep DIR` saves logs and profiles.

Figures are from virtual machines with 32 AMD EPYC cores and one disk. On the *shared* one a benchmark had eight cores,
**which other work kept busy**, and times differed up to threefold between runs. The *fresh* one ran nothing else, but pays
for each page of memory that is touched for the first time. Counts of bytes and datagrams are exact.

| Target | Result | |
|---|---|---|
| Single writes per core-second: twice etcd's | 3.0 to 5.7 times | met |
| Batched writes per core-second: twice etcd's | 2.0 to 3.9 times | met; the closest pair of runs was level with the target |
| A handoff's write gap, p99: four round trips | 0.83 s, or 0.62 s if prepared | met, counting the farthest link |
| Renewal traffic of a scattered fleet: at most twice a tidy one's | 1.55 times the bytes and 1.2 times the datagrams, at 200 sites in a region | met up to about 500 |
| Ten times the records: time and memory grow no faster | 2.5 to 9 times as long, and 8 times the memory; but a read of all and a dead leader's restart took over 20 times as long | **missed** by those two |

### The cost of a write

    cd bench/etcd && sudo go run . -run cost,kestrel-cost     # or only: sudo kestrel bench cost --wan

Five nodes, spread 2-2-1 over regions 80 to 100 ms apart, have two cores each. 200 controllers write 1 KiB to
random ones of 130,000 records in one cell: 4,000 single writes at once, then 200 batches of 128. All five
nodes' processor time counts. Kestrel has its default settings; etcd is [tuned](../bench/etcd/README.md).

| Median of three runs in turn (range) | Kestrel | etcd 3.7.5 |
|---|---|---|
| Single writes per core-second, shared machine | 13,105 (8,853 to 14,980) | 3,314 (2,984 to 3,744) |
| The same, fresh machine | 11,207 (10,935 to 11,295) | 3,170 (1,915 to 3,320) |
| Batched writes per core-second, shared machine | 24,858 (22,588 to 28,311) | 12,392 (8,646 to 12,522) |
| The same, fresh machine | 20,890 (20,299 to 22,563) | 7,138 (5,350 to 8,418) |
| Batched writes a second, fresh machine | 62,755 (60,988 to 67,611) | 45,285 (37,017 to 50,798) |

The fresh machine flatters Kestrel, probably because etcd's database only grows. etcd's best measured run did 12,803
batched writes per core-second and 68,876 a second, which is more a second than Kestrel's best. Kestrel's batches are watched for 30 s, to
include compactions; etcd's for 10 s, without any. At this rate Kestrel's leader holds up to 2.1 GB, because it saves a
checkpoint only for about every 250 MB of log. [journal/checkpoints.md](checkpoints.md) has the profile.

### Each operation through each interface

    kestrel bench operations --python python
    sudo kestrel bench operations --python python --wan --period 300ms

Medians of one caller on nine nodes, on the shared machine. Its node is in the cell's own region and holds none of its replicas.
A handoff ends when the next owner has the grant. A watch runs from the start of a put until the watcher has
the value. The CLI starts a process for each operation. A dash is an operation that the interface lacks, and
each long list is timed once; with fewer neighbours the Go library listed the 100,000 values in 0.9 s.

On loopback:

| | Go | gRPC | HTTP/JSON | CLI | Python |
|---|---|---|---|---|---|
| acquire | 3.15 ms | 3.87 ms | 3.43 ms | 41.4 ms | 3.93 ms |
| release | 3.2 ms | 3.35 ms | 3.65 ms | 17.2 ms | 5.06 ms |
| handoff | 3.38 ms | 4.06 ms | 3.81 ms | 44.8 ms | - |
| put 1 B | 2.9 ms | 3.64 ms | 3.69 ms | 55.1 ms | 4.43 ms |
| put 1 KiB | 2.99 ms | 3.43 ms | 3.8 ms | 39.4 ms | 5.56 ms |
| put 1 MiB | 35.5 ms | 41.6 ms | 53.6 ms | 118 ms | 56.8 ms |
| get 1 B | 1.11 ms | 1.19 ms | 1.45 ms | 34.3 ms | 2.52 ms |
| get 1 KiB | 1.58 ms | 1.21 ms | 1.14 ms | 42.4 ms | 2.09 ms |
| get 1 MiB | 14 ms | 11.7 ms | 26.7 ms | 87.8 ms | 24.2 ms |
| watch 1 B | 3.26 ms | 3.77 ms | 3.43 ms | 3.78 ms | 3.99 ms |
| watch 1 KiB | 4.37 ms | 3.61 ms | 3.65 ms | 4.13 ms | 3.95 ms |
| watch 1 MiB | 45.6 ms | 40.5 ms | 99.7 ms | 66.1 ms | 59 ms |
| batch 256 of 1 KiB | 10.9 ms | 13.6 ms | 24.2 ms | - | - |
| batch 256 of 15 KiB | 186 ms | 146 ms | 237 ms | - | - |
| list 10 | 2.14 ms | 2.12 ms | 2.17 ms | 68.7 ms | 3.26 ms |
| list 100,000 keys | 457 ms | 482 ms | 2.02 s | 878 ms | 1.83 s |
| list 100,000 of 1 KiB | 3.19 s | 2.66 s | 6.31 s | 4.13 s | 9.29 s |
| search, 10 hosts | 0.704 ms | 0.661 ms | 1.12 ms | 31.9 ms | 1.52 ms |
| search, 5,000 hosts | 8.3 ms | 17.9 ms | 111 ms | 78 ms | 88.2 ms |

On the test network, where the quorum's round trip is 80 ms:

| | Go | gRPC | HTTP/JSON | CLI | Python |
|---|---|---|---|---|---|
| acquire | 83.4 ms | 83 ms | 84.2 ms | 112 ms | 85.5 ms |
| release | 81.9 ms | 82.1 ms | 82.3 ms | 92.2 ms | 83.3 ms |
| handoff | 82.8 ms | 84.1 ms | 82.7 ms | 138 ms | - |
| put 1 B | 82 ms | 82.5 ms | 83.3 ms | 121 ms | 82.7 ms |
| put 1 KiB | 82.1 ms | 83.9 ms | 82.4 ms | 128 ms | 83.4 ms |
| put 1 MiB | 174 ms | 138 ms | 128 ms | 166 ms | 137 ms |
| get 1 B | 80.9 ms | 81.2 ms | 82 ms | 114 ms | 82.2 ms |
| get 1 KiB | 80.6 ms | 81.2 ms | 81.9 ms | 124 ms | 83.6 ms |
| get 1 MiB | 88.5 ms | 89 ms | 107 ms | 195 ms | 149 ms |
| watch 1 B | 82.7 ms | 82.7 ms | 82.4 ms | 83.7 ms | 82.7 ms |
| watch 1 KiB | 82.5 ms | 82.3 ms | 83.3 ms | 83 ms | 85.4 ms |
| watch 1 MiB | 153 ms | 190 ms | 185 ms | 145 ms | 188 ms |
| batch 256 of 1 KiB | 92.1 ms | 92.9 ms | 97.8 ms | - | - |
| batch 256 of 15 KiB | 211 ms | 197 ms | 294 ms | - | - |
| list 10 | 83.6 ms | 109 ms | 126 ms | 147 ms | 87.5 ms |
| list 100,000 keys | 494 ms | 566 ms | 2.05 s | 1.09 s | 2.25 s |
| list 100,000 of 1 KiB | 4.00 s | 3.35 s | 8.74 s | 6.24 s | 9.90 s |
| search, 10 hosts | 0.752 ms | 0.634 ms | 0.937 ms | 41.1 ms | 1.27 ms |
| search, 5,000 hosts | 132 ms | 152 ms | 234 ms | 181 ms | 230 ms |

Many callers of the Go library on one key of 1 KiB:

| | Loopback: p50, p99 | A second | Test network: p50, p99 | A second |
|---|---|---|---|---|
| 1,000 writers | 42.5, 89.1 ms | 22,396 | 108, 202 ms | 7,745 |
| 1,000 readers | 119, 287 ms | 7,723 | 166, 286 ms | 5,472 |
| 1,000 watchers | 33.9, 167 ms | 16,188 | 128, 170 ms | 6,442 |
| A queue of 256, each step | 4.04, 19.3 ms | 205 | 85.1, 128 ms | 11 |

### Handoffs

    kestrel drill handoff --regions 5 --sites 20 --records 65000 --writes 3300
    kestrel drill prepared-handoff --regions 5 --sites 20 --records 65000 --writes 3300

Each makes 100 handoffs a second, half to a neighbour and half to any controller of the fleet, over links of 80 to 250 ms.
The gap runs from when the owner stops writing until the next has written. No write failed. Three runs of `f3333c8` on the fresh
machine; the best and the worst:

| | `Handoff` alone | With `PrepareHandoff` first |
|---|---|---|
| Write gap, p50 | 0.25 to 0.26 s | 0.24 to 0.26 s |
| Write gap, p99 | 0.82 to 0.83 s | 0.62 to 0.63 s |
| Write gap, max | 0.88 to 0.92 s | 0.63 to 0.70 s |

Four round trips are 1 s on the farthest link, and 0.32 s within a quorum. A controller 250 ms from the leader needs 0.33 s for
any write. [journal/handoff.md](handoff.md) has the steps.

### Ten times the records

    kestrel bench growth --records 65000
    kestrel bench growth --records 650000

All records, of 1 KiB each, are in one home, on loopback. The larger is 50 times a cell of the reference
workload. The stall is the longest write to another home of the same cell. No healthy controller lost a
lease in any run. These are medians of three runs of `f3333c8` on the fresh machine, whose host withheld some of its processors' time.

| Step | 65,000 | Stall | 650,000 | Stall |
|---|---|---|---|---|
| Create and fill | 5.7 s | 0.09 s | 27 s | 0.33 s |
| Restart a voter | 0.8 s | 0.05 s | 2.1 s | 0.06 s |
| Catch up from an empty disk | 2.3 s | 0.05 s | 9.4 s | 0.06 s |
| The leader and all owners die, until heirs hold every value | 3.1 s | 1.1 s | 27 s | 1.1 s |
| Restart that leader | 0.4 s | 0.03 s | **7.7 s** | 0.10 s |
| Move the home to another cell, until that has confirmed every lease | 1.5 s | 0.11 s | 13 s | 0.79 s |
| Read every record back | 0.5 s | 0.01 s | **12 s** | 0.29 s |
| Peak memory of a node | 277 MB | | 2.3 GB | |

- **At 650,000 records in one cell, the last of them miss the 15 s of a failover.**
  Values reach heirs at about 25,000 a second from one cell, so keep a cell's records well below that size.
- A home takes no requests while it moves, at about 50,000 records of 1 KiB a second. A move that outlasts the TTL also puts its leases in doubt.
- Memory holds about 300 bytes for each record, and no values but those written lately.

### Renewal traffic

    go run ./experiments/renewals -sites 200

This runs the renewers, collectors, relays and voters of three equal regions on a virtual clock, with a cell for every 20 sites.
A tidy controller is attached to six cells, and a scattered one to all. Bytes include every header. Each figure is tidy / scattered.

| Sites in a region | Datagrams for each site and second | Bytes | Bytes between regions | Busiest node's datagrams a second, in and out |
|---|---|---|---|---|
| 100 | 26 / 31 | 3,181 / 4,392 | 789 / 1,228 | 1,339 / 1,587 |
| 200 | 29 / 35 | 4,446 / 6,893 | 791 / 1,620 | 1,033 / 1,109 |
| 200, each cell pushing five grants a second (`-pushes 5`) | 29 / 36 | 5,652 / 9,600 | 1,667 / 3,322 | 1,032 / 1,100 |
| 450 (`-for 3s`) | 29 / 36 | 4,564 / 8,476 | 810 / 2,524 | 1,524 / 1,522 |
| 2,000 (`-for 1s`) | 31 / 39 | 4,939 / **20,945** | 799 / 7,996 | 4,569 / 4,569 |

A scattered fleet sends at most twice a tidy one's datagrams at every size, but **twice its bytes only up to about 500 sites in a region**.
Its relays and voters also do work for each session in each of their cells: at 2,000 scattered sites, more than a relay's one core.

[journal/renewal-traffic.md](renewal-traffic.md) compares the designs.

## Search

Real nodes on the packet-level test network, 80 to 250 ms apart, on an idle 32-core AMD EPYC virtual machine.
The drill passed three runs of three:

    kestrel drill region-dark --regions 5 --sites 100 --records 50000 --writes 1000 --hosts 150000 --queries 5000

| Measure | Median | Worst | With 1% loss (`calm`, one run) |
|---|---|---|---|
| Query met in the asker's region, p99 (p50 is 2 ms) | 9.1 ms | 10.4 ms | 11 ms |
| The same at the surviving sites, during the failover | 27 ms | 33 ms | |
| Fleet-wide query, limit 1,000, p99 | 271 ms | 272 ms | 632 ms |
| Age of returned reports, p99 / max | 1.3 / 1.6 s | 1.3 / 1.7 s | 1.4 / 2.2 s |
| Answers flagged in the calm | 0% | 0% | 0% |
| With a region dark, a flagged answer, p99 / max | 971 ms / 1.01 s | 984 ms / 1.10 s | |
| CPU of the 500 nodes, ownership included | 11.8 cores | 12.3 cores | 11.6 cores |

A drill's hosts report together, and their site sends its batch at once. Hosts that each keep their own time add up
to 1 s to the ages.

One run each on the same machine, with that drill's sizes unless others are given:

| Load | Result |
|---|---|
| `search-flapping` | 1.24 times the calm's bytes; nothing hidden or flagged |
| `search-flood`, to 50,000 queries a second | No false failover or violation. The machine was saturated: 20,700 a second were answered, 73% of them flagged, after 2 s at the median and 14 s at p99 |
| 12,000 queries a second | 5% refused; a query met in its region took 551 ms at p99 |
| 100 sites, 50,000 hosts, 30,000 queries a second | 1% refused; 182 ms at p99; no false failover |
| The same at 50,000 | 36,000 a second answered, 27% of them flagged; no false failover |
| 1,000 sites, 50,000 hosts, 1,700 queries a second | Search adds 2.9 cores to the nodes, and its load takes 0.9. Nodes without a replica use 0.7% of a core on average. The median node has 39 MB resident, and the largest without a replica 43 MB |

**50,000 queries a second have not been served**: one machine runs out of CPU first. A member of a shard of 30,000 hosts
is not a small node. The busiest used a quarter of a core, and the largest without a replica 46 MB.

The simulator's figures for 3,000 sites in 15 regions, 150,000 hosts and 5,000 queries a second leave out CPU time:

    go run ./experiments/searchdesigns -regions 15 -hosts 150000 -queries 5000 -for 3s

The busiest node receives 237 kB/s. That is 1/22 of what a central collector does if sites batch for it, and 1/79 if
hosts report to it directly. The ratio follows the number of shards: with 5 regions of 200 sites it is 1/9.

## Faults

Times run from the fault, with default settings. They are from one or two runs of each drill at its default size
(9 to 24 sites, 80 to 250 ms between regions) on a shared 32-core machine. performance.md
has the figures at scale.

| Fault | What a client sees | How long | Drill |
|---|---|---|---|
| A controller hangs or dies | Heirs are granted its records with their values. When it wakes, its leases are in doubt, then lost, and its writes are fenced | 2.0 s to the heir's first write | `pause-owner` |
| A node crashes, and its controller knows another | The session moves to that node. No write fails and no lease is lost | Writes wait up to 2.2 s if it led their cell | `node-dies` |
| A relay or collector of renewals crashes | Nothing: every renewal also goes through its partner | | `relays-die` |
| A node hangs under a controller that knows no other | As if the controller had died | 2.1 s | `pause-leader` |
| A site dies or freezes | Its records move. If it led a cell, that cell's other writes wait for the election | 2.3 s; others wait up to 2.0 s | `site-dies`, `pause-site` |
| A region goes dark | Its records move to neighbouring regions. Other regions' writes go on | 2.0 to 2.5 s. With four regions or more, five voters again in 35 s | `region-dark` |
| A region is cut off but runs on, or cannot send | Its controllers are told of doubt before any heir is granted. Their writes wait, and end unknown or fenced | 2.5 s | `region-cut`, `region-mute` |
| A region can send but not hear | Its controllers are in doubt after a TTL. Their nodes then stop renewing, and the records move | 6.1 s | `region-deaf` |
| Heirs die as they take over | The records move again, with whatever the first heirs had saved | 3.9 s | `heirs-die` |
| The backbone splits, or two regions go dark | Each cell goes on where its majority is. Owners on the other side lose their records | 2.5 s | `backbone-split`, `two-regions-down` |
| A cell has no majority | Leases are in doubt. Acquires and writes fail as refused or unknown. Afterwards leases resume | Requests fail within 14.2 s | `no-majority` |
| One link between regions fails, one way or both | Slightly slower writes. Nothing moves | Writes wait up to 1.3 s. In the [audit](../audit/README.md) up to 2.0 s, and 5.4 s with values of up to 250 kB | `link-cut` |
| A cell that lacks a voter loses its leader's neighbour too | Large writes pause. Nothing moves | 1.7 s | The simulator |
| A region's links flap | Its controllers go in and out of doubt, and lose their records in an outage longer than the TTL | While it lasts | `flapping` |
| Loss, jitter and outages of up to 1 s | Slower writes. Nothing moves | Writes wait up to 3.4 s, in 30 minutes. Writers that nearly fill a link wait longer: a p99 of up to 8.5 s just after heavy loss | `blips` |
| The root and a region quorum are down | Nothing: grants, writes and failover need only the cell. Repair and admin changes wait | A failover still takes 2.1 s | `parents-stopped` |
| Nodes return with empty or old disks | Nothing more. They catch up before they vote, and `/readyz` fails until then | A few seconds for small cells | `empty-disks`, `old-disks` |
| A region's disks stall | Its replicas withdraw and others lead. No write fails, nothing moves, and failover still works | Writes wait up to 3.6 s | `stalled-disks` |
| A region's disks fill up | Its nodes exit, and cannot start until there is room. Controllers that know no other node lose their records | As if the nodes had crashed | `full-disks` |
| Bytes change on a region's disks | A node that meets damage sets that replica aside, restarts if it was running, and catches up | As for a crash, then an empty disk | `corrupt-disks` |
| Clocks are seconds apart, or wall clocks step by hours | Nothing | A failover still takes 1.9 s | `clocks-apart`; `TestWallClocksStep` in `internal/lab/drill` |
| Every node crashes, or loses power | Leases are in doubt and writes wait. The cluster recovers with no operator | 2 to 6 s after the nodes start | `crash-all`, `power-cut` |
| Disks are formatted again by mistake | As for empty disks. No group is founded while any of its first voters is away or remembers it | A few seconds | `TestFormattedFoundersWaitForTheLast` in `internal/acceptance` |
| A split comes while rebooted replicas recover | Nothing more, if a majority did not reboot | An election | `TestSplitDuringARecoveryElectionLeavesTheMajority` in `internal/lab/sim` |
| A split comes while a group changes its voters | If no side has a majority of both the old and the new voters, as for no majority | Until it heals | The simulator |
| A replica falls far behind | Nothing. It copies a snapshot, while the leader keeps up to 1 GiB of log for it in memory. Past that it starts again | Until writes let it finish | `TestSnapshotOutlastsManyCheckpoints` in `internal/lab/sim` |
| Nodes are short of processor time | Slower writes, doubts and later failovers: see overload | While it lasts | The [audit's](../audit/README.md) `stutter` |
| A rolling restart | Sessions move to neighbours. No write fails and nothing moves | Writes wait up to 1 s | `rolling-restart` |
| A handoff or drain | The owner releases and the next is granted at once. No write fails | 0.3 s, and longer to a far controller | `handoff`, `prepared-handoff`, `drain` |
| A home moves to another cell | Leases and fences carry over. No write fails. Leases are in doubt only if the move outlasts their TTL | Its writes wait while it is copied | `home-moves` |
| One cell gets most of its region's writes | Homes move by themselves until the cells are even, each once. No write fails | The first moves after a minute. Its writes wait up to 1 s | `skewed-load` |
| Sites, regions, cells and homes are added; a site is retired | Nothing. No write fails | | `TestTheHierarchyGrowsAndShrinksUnderLoad` in `internal/admin` |
| A region is retired, live or dark | Another takes over its cells and homes. No write fails | | `TestALiveRegionIsRetiredUnderLoad`, `TestALostRegionIsRepairedAndRetired` in `internal/admin` |

## Simulator seeds

10,000 seeds take 13 to 22 minutes of one AMD EPYC core. On commit `f3333c8` these 100,000 covered 695 simulated hours,
1.6 million faults, 123,000 damaged disks, 588,000 elections, 301,000 moves, 2.3 million grants, 3.4 million
writes and 311,000 changes of maps.

| Outcome | Seeds |
|---|---|
| Failed any check | 0 |
| A change of voters cost the healed sites their majority, and the grant came in time after the others' return | 315 |

The slowest grant took 13.2 s; `-slow 13s` names such seeds. The margin is thin after a power
cut, when voters wait a TTL and 3 s of grace, and most of all with a 3 s TTL and clocks that run 30% slow.

## Backup

In one run on three loopback nodes, on four cores of a busy machine, 64,000 records of 4 KiB (264 MB) took
2.0 s to back up and 6.1 s to restore. The two commands peaked at 61 MB and 90 MB resident.

## One cell's worth, late in 0.4.0

`kestrel drill region-dark --regions 3 --sites 20 --records 39000 --writes 2000`. These had four cores of a busy virtual machine, which the 60 nodes fill during the failover and after the region's return. Data was in memory. Seconds at p99:

| With | Write gap | Target | Stall |
|---|---|---|---|
| Nothing more* | 1.94, 2.30, 2.30, 2.05 | | **0.73 to 1.13** |
| `--site-cpu 0.15` | **2.47**, 2.12, **2.36** | 2.2 | **0.54 to 0.83** |
| `--site-bandwidth 100Mbit` | **3.39, 2.74, 2.93** | 2.5 | **0.81 to 1.19** |
| `--loss 0.01` | **2.28** | 2.0 | **0.92** |
| `--round-trip 250ms` | 2.40 | 2.6 | **0.60** |
| The drill `site-dies`, and its longest gap* | **1.72, 1.73, 1.71** | 1.7 | **0.76**, 0.49, **0.61** |

\* On builds in which the leader's neighbour carried all large appends. With five to seven idle cores, an earlier build took 1.86 s with nothing more, and stalled others for 0.29 s; on these four it takes 2.2 to 2.3 s.

A calm write takes 17 ms beyond the quorum's round trip at p50, and 35 ms at p99. Twelve `blips` drills of 25 s had no doubt, false failover or failed write.

Beside etcd, on `7d4d27f`, the write gap's p99 was 2.03, 2.10 and 2.43 s, against the hand-made recipe's 3.18, 3.30 and 3.57.

## Large fleets on 0.4.0

### On sixty one-core machines

All six runs passed, taking turns between the releases.

| Three runs | 0.4.0 | 0.3.0 | Target |
|---|---|---|---|
| Write gap, p50 | 2.60, 2.24, 2.28 s | 3.21, 3.22, 3.24 s | |
| Write gap, p99 | **3.32, 2.89, 2.71 s** | 4.55, 4.02, 4.13 s | 2.5 s |
| Stall, p99 | 0.50, **0.93**, 0.35 s | 0.61, 0.72, 0.62 s | 0.5 s |
| Machines busy in the calm, mean | **34, 35, 35%** | 33% | 25% |
| The busiest | **64, 72, 86%** | 89, 78, 76% | 45% |

In the calm a node with no replica takes **45 to 48 MB and 3%** of a core, against targets of 40 MB and 2%. A cell's leader takes 13 to 16%.

### At 3,000 sites

**Every run at this size failed.** Regions are 80 to 250 ms apart, and the first is lost. Each figure is one run.

| Machines | Fault | Write gap, p99 | Target | False failovers | Violations |
|---|---|---|---|---|---|
| 1,000 of one core | Dark | **3.13, 4.69, 6.25 s** | 3 s | **494, 2, 1** | 0 |
| | Cut off alive | **3.96 s** | 3 s | **2** | 0 |
| 128 of four cores | Dark | **5.50, 3.66, 9.18 s** | 1.9 s | **188,252; 355,803; 176,473** | **3**, 0, 0 |
| | Cut off alive | **3.12 s** | 1.9 s | **91,782** | **2** |

On 128 machines this is a regression: 0.3.0 passed the dark run there, with a gap of 3.97 s. Nearly all the false failovers came 4 to 16 s after the region returned. Three violations are grants that took over 15 s.
Two concern one record, whose final value and owner its controller's history lacked. It was read 7 s after that history had closed, a flaw of the drill that was mended for the second dark run.
A node with no replica takes **72 MB and 3.7%** of a core at this size.

### 1,000 sites on one machine

This load fills all 32 cores, and the result follows how much time the host withholds. **It usually fails**, and so does 0.3.0.

| Host withheld | Write gap, p99 (target 3 s) | False failovers | Also |
|---|---|---|---|
| Under 1% | **5.49 s** | 0 | **150 hosts missing from unflagged answers** |
| 1% | **5.04 s** | **4,550** | |
| 9% | About **11 s** | About **11,000** | Stopped before its check |

Most search answers were flagged, and leases fell into doubt millions of times. An earlier build took 2.90 and 3.32 s in its two checked runs, with no false failover.
In turn with it, 0.3.0 took 4.50, 5.77 and 12.9 s, with 0, 5,200 and 10,064. [The journal](patience.md#the-reference) has every run.
