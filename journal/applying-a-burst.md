# What a record costs a voter in the burst

## The problem

In the burst of 0.3.0 a voter spent 6 to 14% of its time on the deal, 15 to 18% on applying first writes, and 20 to 34% on
collection and page faults. `BenchmarkBurstDeals` and `BenchmarkBurstWrites` apply one cell's 13,000 records. Their profiles:

- We expected the choice of an heir among 60 to lead. It was under a tenth. Half of the deal was B-trees, and most of
  that cache misses: every record entered the orphans' tree by key, only to leave it in the same entry.
- Most of the deal's memory was the ring of events, copied whole each time that it doubled.
- A write allocated a result, its versions and its receipt, also on the four replicas that answer nobody.

## Changes

| Change | Time | Allocated |
|---|---|---|
| Plain records go straight to an heir, with one event; events queue in blocks; displaced records are ordered by fence | 50 to 26 ms | 10.6 to 1.7 MB |
| One result is used again, receipts share memory, and their index has no pointers | 38 to 26 ms | 7.5 to 1.8 MB |

Those are single runs, the three parts of the first row were not timed apart, and the benchmarks gained a collection before the
timer between the two rows. Alternately, with the same benchmarks, on one core of a machine that was busy with other work:

| | 0.3.0 | With bundles, before these | `8805a4b` |
|---|---|---|---|
| Deals, ms | 44, 39, 41 | 56, 60, 62 | 23, 17, 17 |
| Writes, ms | 20, 32, 34 | 35, 30, 36 | 20, 21, 18 |
| Allocations for each write | 4 | 4 | 1 |

The middle column shows that lots and cancels had first made the deal nearly half slower. In one `region-dark` drill of
20,000 records afterwards, all of `Apply` was 8% of the surviving nodes' time. We did not measure the gap by itself.

## Not done

A deal is now about 1.4 µs for each record, and a write 1.5 µs, of the 400 µs that a record costs the successor region.
A third of a write is the cache miss of finding its record, and about a third of a deal is the sessions' trees, which a
sorted slice could replace. Neither is worth a data structure of our own. Pushing takes 2 µs for each record
(`BenchmarkBurstPushes`), and nearly all that it allocates is the page.
