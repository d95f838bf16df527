# A dense burst on small nodes

## The problem

CI was refused by `density/dense-cell-fails-over-late`: 133,334 records of 1 KiB, nodes of 280 MB, four cores, and a limit of 15 s. It took 16.3 s while the nodes used 1.5 cores.
With about half of the processor time withheld by the hypervisor, it took 28.7 and 42.9 s, and up to 1.3 million first writes failed.

We logged each voter's log, room and credit three times a second, beside `ss`, the control groups' figures and profiles.

## Where the time went

| Wait | Evidence | Change |
|---|---|---|
| Values were read one at a time | A third of a near voter's time was in Pebble's `Get`. Deals took the last 32,768 records by age, as if all had been read ahead, but this node reads 5 MB ahead. That also left gaps in the others' runs | A large burst is dealt in key order (`lease/unsettled.go`) |
| Each read waited for the disk | The heap and new checkpoints had halved the page cache. The voter's cycles took 0.3 to 0.9 s, of which it computed for a quarter | A table that is read in order is prefetched (`store/prefetch.go`) |
| The far voter got 5 MB/s from each heir | Their windows stayed at 18 packets. The path had grown from 12 ms to 85, which is just short of what stopped BBR's restarts | Reno runs such a connection (`transport/congestion_linux.go`) |
| Checkpoints began with a sixth of the log's room left | Credit fell from 5.7 MB to 1 MB for over a second | One that cannot be avoided begins at half |

The first two made the collapse. The voter that pushed most values fell 6 s behind in applying its log, so it had no room, and the leader's credit was zero for 6 s.

## What it gained

Each figure is one run on four cores. The withheld share changed from second to second, so these rows do not show each change's gain by itself.

| Build | Withheld | Write gap p50, longest | Failed first writes |
|---|---|---|---|
| Before | Little | 8.6, 12.2 s | |
| Before | About half | 21.0, 28.7 s; 34.5, 42.9 s | 409,293; 1,303,964 |
| All but the prefetching | 37% of the run | 14.1, 19.8 s | 0 |
| All | Little: the programs got 3.3 cores | 4.7, 6.9 s | 0 |
| All | None | 4.4, 7.1 s | 0 |
| All | 35%, on purpose | 6.1, 9.5 s; 5.7, 8.4 s | 0 |
| All | 38% in the burst | 7.7, 12.9 s | 0 |
| All | 49% of the run | 9.5, **15.9 s** | 0 |
| All | 52% in the burst | 10.8, **15.5 s** | 0 |

The order of the deal alone, in one process, with 120,000 records that four owners had made in no order:

| Records dealt | Processor time for the deals: before, after | Reads of the table: before, after |
|---|---|---|
| 120,000 | 718, 386 ms | 20,010, 1,629 |
| 30,000 | 85, 107 ms | 27,095, 1,486 |

So a burst that is wholly read ahead pays about 0.7 µs a record. Cells of up to 32,768 records are dealt as before, and so are records with heirs near their owner.

On nodes with ample memory nothing was gained, and **a small loss is not ruled out.** These are write gaps at p99 for 45,714 records, from builds that also differ in other changes.

    kestrel drill region-dark --regions 3 --sites 4,8,2 --sites-per-cell 20 --round-trip 80ms --records 160000 --writes 800 --value-bytes 1300 --fault-for 6s --calm 5s

| Host | Before, s | After, s |
|---|---|---|
| Quiet | 3.36, 3.10 | 3.37, 3.34 |
| 40% withheld on purpose | 4.14 | 4.63 |
| Up to half withheld, varying | 3.24, 3.19, 3.29, 4.36, 8.76, 6.72, 4.14, 3.13 | 3.15, 5.40, 4.20, 3.90, none, none, 4.49, 3.15 |

We ended the two runs with no figure after 130 s, and had not kept their output. A run takes about 80 s when it has more than half of the processor time. All others passed.

## The floor

On a quiet host everything uses 14.5 s of processor time, so four cores could do it in about 5.3 s with the timers. The cores are half idle: 5.7 MB of credit and commits of about 0.2 s allow 28,000 records a second.

With 38% withheld, the cores were 11% idle, and everything on them used 25 s: about 5 s for each of three voters, 6 for the heirs' nodes, and the rest for the loads and the delay line.
The burst is then bound by processor time, and misses the limit where about half of that is withheld.
The voter that pushes most spends a quarter on reading values, a fifth on deals, and a seventh on checkpoints.

## Options for the path that has grown

| Option | Verdict |
|---|---|
| Leave BBR alone sooner | It needs up to 14 s to measure again. Even then it [stayed near 7 MB/s](bugs/small-nodes-of-five-fall-behind.md) |
| A new connection | Not built. It costs a handshake and its warmth, perhaps in the middle of a burst |
| Reno whenever round trips are long | Not built. A full link looks the same, and Reno would fill it further |
| **Reno if the topology says that the path is that long** | Chosen. It gives way to BBR on loss. A path that grows beyond what the topology says is left to BBR, as before |

## Wrong guesses

- Collections under the memory limit: a voter had one every 2 to 8 s, of about 0.1 s each.
- Repair and copies in the burst: those that began were of a few kilobytes.
- That key order alone would do. Reads got cheaper, and the voter still waited for each.

## What is left

- A voter applies and pushes a mebibyte each in a cycle. One that is slow at pushing still falls behind in applying, and its leader's credit then shrinks.
- A page that ends within a run leaves the rest to be read singly. That is a twentieth of a near voter's time.
- First writes have half of the leader's share for writes. More would save up to a second on a quiet host, and risk refusals of large values.
