# Writes to a dense cell

## The problem

Ten times the records in a cell halved its writes per core-second, and nobody had profiled that. `bench/peers` saturates five replicas of 130,000 records with writes of 1 KiB.
We profiled all five with the kernel, on three cores of a busy machine.

| Share of the time | With the [compact record](compact-records.md) alone | Now |
|---|---|---|
| Applying entries | 22% | 19% |
| Encoding and sorting checkpoints | 12% | 4% |
| Writing their tables | 8% | 7% |
| Compactions | 8% | 10% |
| The log | 6% | 8% |
| Connections between nodes | 11% | 14% |

Those are single runs, of 79 and 55 µs a write, and the first was built with cgo. Compare the shares, not the totals.

**Density costs in two ways.** With 13,000 records nearly every value is overwritten before its checkpoint, and with 130,000 about half reach a table. That was suspected, and is over a quarter of the time.
The other was not: to apply a write missed the caches five times in a row, since the records no longer fit them.

## A value's way

| Where | Copies | New memory | Disk writes |
|---|---|---|---|
| The client's node, from the socket to the leader's entry | About 6 | 3 | |
| To each of four followers: envelope, queue, TLS and both kernels, frame | About 7 | 1 | |
| Each replica's log | 1 | | 1 |
| Each replica's checkpoint: block, packing, buffer, kernel | About 5, for the half that get there | | 0.5 |
| Each replica's compactions | About 7 for each value that is kept | | About 0.4 |

The copies are estimates from the profile. Applying makes none. Measured, a write puts 10.4 kB on the five disks, where the logs alone need about 5.6 and Valkey writes 9.5.

## Changes

`BenchmarkDenseWrites`, ns for a write at one replica. Each row adds to those above. Ranges are of three runs at once, on three cores.

| | Apply | Encode | Sort |
|---|---|---|---|
| `e64caf82` | 2,870 to 3,540 | 1,150 to 1,310 | 1,040 to 1,200 |
| The compact record | 3,260 to 3,610 | 1,110 to 1,190 | 610 to 660 |
| Unsaved values in a list, not a map | 2,810 to 3,230 | 1,010 to 1,070 | 600 to 690 |
| An entry's writes are looked up together, so that their misses overlap | **1,410 to 1,970** | 880 to 1,080 | 680 to 770 |
| One allocation for 128 saved records | 1,840 to 2,270 | **570 to 610** | 520 to 610 |
| Changed records are picked out of the index of keys, in order | 1,970 to 2,260 | 660 to 740 | **90 to 110** |
| A checkpoint's records are looked up together too (four later runs, beside 590 to 710) | 1,350 to 1,940 | **330 to 440** | 70 to 110 |

We expected smaller records to make applying cheaper by themselves. They did not: the misses were as many. Looking writes up together helps only entries with several, so a calm cell gains little from it.

| `bench/peers -period 12s`, in turn, without the last row | Writes per core-second |
|---|---|
| `e64caf82` | 10,548; 13,630; 13,699 |
| With these changes | 14,354; 17,019; 14,602 |
| Valkey, one run afterwards, beside 18,047 for Kestrel | 23,178 |

**Twice Valkey's rate is missed by far.** That is 22 µs a write. The connections, the log and the client's node take 20 as they are, before anything is applied or saved in a table.
Valkey has no TLS and no tables, and keeps its values in memory. To come near it, values would have to stay in the log, and a leader would have to send a client's bytes without encoding them again.

## Blocks, and values apart from keys

Pebble, built without cgo, allocates each block that it reads. A checkpoint's block holds keys that lie far apart, so one value cost a failover 27 kB of fresh memory.
`experiments/blob-files.patch` writes 40 checkpoints of 16,000 values, and reads as 300 of 600 heirs would. Two runs each:

| Blocks of checkpoints, and of compactions | µs a write | µs a read | Bytes allocated for a read |
|---|---|---|---|
| 32 and 32 KiB | 3.6; 3.7 | 20; 22 | 26,700 |
| **8 and 32 KiB** | 3.8; 4.1 | 20; 15 | 14,400 |
| The same, with values in blob files | 4.5; 4.8 | 20; 21 | 15,600 |

On a busier machine, 8 and 8 KiB allocated 9,100 bytes, and 4 and 16 KiB 8,200. They wrote 7 and 11% slower than the chosen sizes, and scanned a third slower.

**Blob files lost [again](checkpoints.md).** Pebble separates values only as it compacts, and checkpoints come as finished tables. So every value is still written twice, and at the end only 15 to 21 MB were in blob files.
We tried one policy. Even a perfect one could save only the compactions' tenth, for a new format on disk.

Longer runs of keys for each heir would cut a read to 9 to 14 µs and 6,500 bytes. That changes what a deal does, and makes shares less even where a deal names only some heirs. It was not built.

## In a burst

A checkpoint now waits for the end of a failover's burst, unless memory forces it. The log's buffer grows by doubling, where each larger append got a new one. Neither was timed by itself;
[the drill](compact-records.md#a-failover) has them together with the rest.
