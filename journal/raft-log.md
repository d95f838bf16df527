# A log of our own

## The problem

The Raft log was first kept in Pebble (`6c3bee4`). A sync passed through three goroutines, and each byte was written
to Pebble's own log and a memtable, and often flushed, before being deleted. Pebble's log writer was 12% of the machine's
profile ([cpu-per-write.md](cpu-per-write.md)). `internal/disk/wal` takes one direct, synced write for each append.

## The two alone

`experiments/logs` drives each with nothing else in the process, Pebble with the keys and settings of that commit.
Three runs of each, in turn, of `c834a47`, on eight shared cores and a shared disk. Medians, with ranges.

    go run ./experiments/logs -replicas 20 -period 40s       # the reference's load: 40 appends of 17 kB a second each

| | Pebble | Segments |
|---|---|---|
| Processor time of an append, µs | 365 (310 to 445) | 184 (157 to 252) |
| An append, p50, ms | 0.43 (0.41 to 0.61) | 0.21 (0.17 to 0.28) |
| An append, p99, ms | 3.6 (2.7 to 7.8) | 1.6 (0.6 to 3.1) |
| Memory for each replica, MB | 20 | 3 |
| Bytes to the disk for each byte | **1.41** | 1.76 |

    go run ./experiments/logs -replicas 1 -rate 0 -bytes 500000 -period 3s       # a saturated cell

| | Pebble | Segments |
|---|---|---|
| Processor time of an append, µs | 1,861 (1,753 to 2,041) | 271 (256 to 447) |
| Appends a second | 864 (795 to 907) | 1,120 (1,119 to 2,006) |
| Bytes to the disk for each byte | 1.38 | 1.01 |

Segments stay: half the processor time and a seventh of the memory at the reference's load. In the whole machine's profile
the log's share had fallen only from 12% to 10%, which hid how large the difference is.

## What we got wrong

We believed that our log wrote less. It wrote **2.3 bytes for each**. A segment is grown with zeros, so that an append commits no
metadata, and that wrote every byte twice; direct writes round up to 4 KiB besides.

Removed segments now serve again, and are 4 MiB instead of 8 so that this starts sooner. A run of 40 s gives 1.76 and one of 60 s
1.59; rounding alone is 1.24. Pebble still writes less in a run this short.

A reused file holds old records with valid checksums. The usual cure is to put the segment's number in the checksum, but that is a new
format, which the previous release could not open. Instead:

| Old bytes could be read | Prevented by |
|---|---|
| Before the first append | The first block is cleared and synced before the file gets a segment's name |
| After the last record | Every append ends with a header of zeros |
| After a power cut that tears those zeros off | Each record counts the replica's writes, and one that is not the next ends the segment |

The last rule accepted a stored value that imitates the very next record, count and all, at exactly the byte where the
append was torn. We first put up with that, believing that any cure needs a new format. It does not: each record now carries a
random seal, drawn at each start, and a record whose seal differs from its segment's first ends the segment. No client can
know the seal, and the segments of 0.3.0 have the seal zero throughout. A salt in the checksum would have needed a header and a
second reader, and clearing reused files would have written every byte twice again.

Segments are now 2 MiB, and spare ones are deleted once a log is idle ([living-within-a-machine.md](living-within-a-machine.md)).
