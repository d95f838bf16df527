# Checkpoints: the cost of a write, and the length of a step

## Compaction was a third of a write

`kestrel bench cost` saturates one cell of 130,000 records. Its first profile had 31 to 36% of all
five nodes in Pebble's flushes and compactions, and those were falling behind. A checkpoint holds
random keys, so it overlaps the whole state, and by default Pebble rewrote all 135 MB for every
second checkpoint of 8 MB. A small cell hides this, which is why the drills had not shown it.

`BenchmarkCheckpoints` in `internal/disk/store` isolates it. Processor time of one replica, in one run of
each on a busy machine:

| Pebble's settings | µs a write | µs a read | MB on disk |
|---|---|---|---|
| Defaults | 35 | 25 | 198 |
| Blocks of 32 KiB | 28 | 28 | 226 |
| Compact after 8 checkpoints, with filters | 18 | 18 | 224 |
| The same with one base level, larger tables and blocks | 13 | 28 | 175 |
| The same without compression | 11 | 24 | 175 |
| Values in blob files | 17 | 16 | 422 |
| Blob files with filters, one base level and later compaction | 10 | 18 | 498 |
| **Compact after 16 checkpoints**, with filters, one base level and larger tables | 10 to 11 | 30 to 36 | 243 |
| **The same, writing 256 KiB at a time** | 8.6 | 34 | 244 |

We had expected blob files to win, since that is what they are for. They only drew level, took twice
the disk, and would have changed the format. Compression stays, as real values compress. The price is
a slower read of a cold value, and up to 16 checkpoints of extra disk for each replica.

## Saving less, and copying it less

That left batched writes level with etcd's. Checkpoints were still 44% of their profile: a batch copied each value, Pebble
sorted the batch and copied each value again into a table, and a compaction read it once more. Nearly all of it
was soon overwritten.

| Change | Effect |
|---|---|
| A checkpoint is written as finished tables, which Pebble ingests | No batch, and no flush |
| Under heavy writes a checkpoint waits 5 s, or for about 250 MB of log, instead of 2 s or 40 MB | By arithmetic, 45% of the benchmark's writes reach a table instead of 87% |
| A value stays with its record until the checkpoint | One lookup in a map less for each write |
| The three together | 16,600 to 22,800 writes per core-second, one run each |
| Blocks of 32 KiB, not 8 | `BenchmarkCheckpoints`, two runs each: a write 8.0 to 5.9 µs with 130,000 records. With 13,000, a read in key order 6.6 to 3.9 µs, and a lone read 11.2 to 12.4 µs |
| One iterator kept open between reads | **Dropped.** Reads in key order were twice as fast with 130,000 records. With 13,000 they were twice as slow, and scattered ones seven times: an iterator seeks in every table that has the key, where a plain read stops at the newest |

The costs:

- A saturated leader peaks at 1.5 to 2.1 GB instead of 1.1, and a restart replays up to 300 MB of log. Below
  1.6 MB a second, which is over twice a reference cell's load, checkpoints come as often as before.
- Waiting helps only if records are written again. With a state much larger than 250 MB, or while loading, it just uses memory.
- Pebble does not stall ingestion when compactions fall behind, so the store does that itself.

We thought of leaving values in the log and saving only pointers, which would remove the second write altogether. The log is
written past the page cache, so a failover would then read each value from the disk. It was not built.

What remains of a batched write: checkpoints and compactions 26%, applying 15%, the network between nodes 13%, the collector 10%,
the log 6%. Much of it is cache misses.

## Steps that grew with the cell

`kestrel bench growth --records 650000` found no false failover, but its move never finished. The
failover before it had changed every record through a few hundred small log entries, so no checkpoint
fell due. The next one encoded and sorted all 650,000 in one step, on all five replicas at once. That
stalled the cell for 4.4 s, and leaders came and went until one of them called the move off.

| Step | Now |
|---|---|
| Encoding changed records | 16,384 at a time, between other work, before the checkpoint starts |
| Sorting a checkpoint | Left to Pebble, on the disk's goroutine |
| Dropping a home that has moved | 16,384 records for each log entry. Those that wait are never served |
| A deposed leader's copy fails | It stops. It used to send the target a refusal, and so ended its successor's move |
| Freezing a home, and serving it | Still one step each: 0.36 s at 650,000 records (`BenchmarkFreezeAndThaw`) |

A freeze in several steps would need a barrier and a notice for each, with deals running in between.
That touches the argument that no two controllers believe in one lease, for a home a thousand times
the reference's size, so we left it. Near two million records in one home the step would pass the 1.1 s
after which a leader is suspected.
