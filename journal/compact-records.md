# A record in 180 bytes

## The problem

A voter's process grew by 890 bytes for each record, without its value. A record was a heap object of 39 fields, in a map and two or three trees of pointers.
`BenchmarkDenseCollection` showed that 440 of those bytes were live, where the node counted 342, and that one collection of a million records took 0.8 s.

## The floor

| A calm record needs | Bytes |
|---|---|
| Its key, of 22 bytes, and where that is | 24 + 8 |
| Version, fence, two sequences, position and two acquires | 56 |
| Owner, home, pool and origin, as small numbers; size; flags | 12 |
| A hash table, and the orders by key and by owner | 8 + 4 + 4 |
| **In all** | **116** |

## The design

- **Slabs** (`store.go`). A record has 128 bytes, and 256 lie in one allocation. It is named by its slot, of four bytes.
- **Traits** (`traits.go`). Home, pool, origin and all that is rare are in one struct, which alike records share. A change copies it first, and the record
  shares again after the operation. Reads are written as before, so the rules of leases did not have to be rewritten. A test finds any assignment that skips the copy.
- **Indexes** (`index.go`) are sorted lists of slots, in leaves of 256. The B-tree library could hold slots too, but it can search only for an item of its own type, and has no finger for a run.
- **Parked claims** (`parked.go`) are shared too, so that a home which moves does not triple in size.
- **One hook** (`account` in `values.go`) sees every record that comes, goes or gets a value. Sizes and quotas hang on it, and expiry can.

## Results

One core of a busy machine, `e64caf82` and then the new code, on three cores at once. Ranges are of those three runs.

    go test ./internal/core/lease -run '^$' -bench Dense -benchtime 3x

| | Before | Now |
|---|---|---|
| Live bytes a record: in the calm; after a failover | 435 to 444; 458 to 467 | **179 to 181; 183 to 186** |
| The same in bundles of four, each record with its own acquire | 719; 743 | 252; 257 |
| One collection, 130,000 records, ms | 30 to 48 | 10 to 12 |
| 1,040,000 records | 722 to 891 | 77 to 86 |
| The same in bundles | 2,189 to 2,902 | 146 to 192 |
| A deal of 130,000 and its checkpoint, µs a record: keys in runs | 1.2 to 1.5 | 0.8 to 0.9 |
| Scattered keys | 3.7 to 5.1 | 2.9 to 4.1 |
| Bundles | 6.1 to 7.2 | 3.2 to 3.3 |

| Each step by itself, one run | Gain |
|---|---|
| Slabs, traits and indexes | 444 to 181 bytes, and 797 to 86 ms for a collection. **The deal gained nothing:** 1.4 to 1.7 µs in runs, 4.8 scattered |
| Sharing parked claims | A frozen record takes 205 bytes. By count it took about 600 |
| Bundles indexed by slot, with one copy of their label | 456 to 252 bytes, and 1,440 to about 160 ms |
| The [cheaper checkpoint](dense-writes.md) | Most of the gain of a deal without bundles |

**The process still grows by 540 bytes a record,** where it grew by 915 (`bench/peers -measure memory -records 1000000 -value-bytes 200`, one run each).
So by that measure the target of 200 is missed. Go lets the heap double between collections, and the rest is the log, the events and the caches, which have limits of their own.
A node that nears its limit collects sooner, which now costs a tenth as much. The limit on keys follows the live bytes, and `TestTheCountedMemoryIsTheRealOne` holds it to them.
Five nodes with `GOMEMLIMIT=180MiB`, which stands for 256 MB, took 281,000 records before they refused more. The largest process peaked at 210 MB.

**A collection still grows with the records,** by 80 ns for each, since a record has three pointers. To have none, every use of a record's key and owner would have to go through the store.
At 200,000 records a machine that would save 16 ms of each collection, so we stopped here.

## A failover

`drill region-dark --regions 3 --sites 4 --controllers 10 --records 312000 --writes 2600 --warmup 20s` on three cores, under `perf`. It moves 104,000 records of one cell. The new build is `e64caf82` with only the changes
of this page and [the next](dense-writes.md), but for the bundles' index and the warming of checkpoints. Times are all the nodes', from the fault to the last first write, with the calm's share.

| µs for each moved record, two runs each | Before | Now |
|---|---|---|
| All | 107; 86 | 76; 67 |
| Applying entries | 14.9; 13.2 | 12.0; 9.2 |
| Of that, the deal | 3.7; 3.5 | 2.2; 1.9 |
| The collector's workers | 9.3; 5.5 | 2.4; 2.3 |
| Checkpoints | 12.3; 11.1 | About 1 or less |
| Write gap at p99, s | 6.35; 5.71 | 5.36; 5.11 |

**The target of 40 µs is missed.** We had guessed that the deal was a large part, and considered holding ownership by runs of keys. The deal is 3%, so that cannot pay.
Of 76 µs, the connections between nodes take 16, the gateway's reading of writes 7, reading and pushing values 7 and the log 5. Page faults, which are in all of those, take 7 to 11.
The checkpoint is not saved but put off: it comes after the burst.

## The same state

600 random logs of formats 5 to 7 were applied by `e64caf82` and by the new code, with restarts, freezes, and in one log of eight up to 1,200 records that came and went.
All answers, streams, exports and saved tables had the same hash. `experiments/same-state.patch` has that test.

## The controller

`BenchmarkDenseController` has one with 100,000 leases. A lifeline kept them in a map, which gave them in random order. It now has a list, in the order in which they lie in memory.

| ms until the controller has heard of all, one run of five rounds on three cores | With `Notify` | With `Work` |
|---|---|---|
| Inheritance | 111 → 94 | 270 → 217 |
| Doubt | 38 → 19 | 206 → 74 |
| Resumption | 65 → 45 | 253 → 172 |
| Loss | 86 → 37 | 215 → 115 |

A doubt holds the session's lock for all that time. What remains is an event or a goroutine for each lease, which the API promises. One event for a whole lifeline would be a new API.
