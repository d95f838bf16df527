# Impatient writers on a slow link

## The problem

The audit found a record that went 15 s without an acknowledged write, with no fault but 1% loss. Its writers send 14 MB a second
to one cell, in pipelined puts and batches, and one call in eight gives up within 200 ms. Their median wait rose from 0.09 s to
over a second, and stayed high for a while after the loss had ended. 0.2.0 does the same.

    go run ./audit -seed 11 -fleet 2,2,2 -bulk 24 -faults loss -overlap 1 -rounds 1

## What it was

We first blamed TCP, whose window does fall to a few packets while it repairs a loss. But a trace of each command showed commits
of about 0.25 s, while up to 70% of the operations came back `EARLY`.

A write names the one before it. If that one runs out of time at the node, it never reaches the cell, so the next is early. The
node then holds the lease's later writes for a round trip, and batches spread that to all its leases. Some of the held writes run out
of time, and each leaves a new gap. A slow commit only starts this; it then feeds itself.

## Options

Each figure is the range of the medians of 3 s, over the last 27 s of loss in one run.

| Option | Median wait | |
|---|---|---|
| As released | 0.7 to 1.8 s | |
| A command outlives its most impatient operation, and no write waits at the node for over half its time (`dbe93a6`) | 0.8 to 2.7 s | We kept the first half: each lapse used to send up to 512 KiB again. Writes held behind an early one still ran out |
| **The node lets the next write take the missing one's place** | 0.30 to 0.38 s | Three times the throughput |
| Refuse the writes behind a gap at once | Not built | Clients would see more failed writes |
| The client never makes a write wait for an impatient one | Not built | A planned change of leader could then fail the impatient one |

The API says that a write is refused if the one before it never applies, and a client may send that one again. So the node skips only
a write that its client has marked as the last attempt. Order is still the cell's to enforce: a write that was skipped and arrives late
has too low a sequence.

## After heavy loss

With `-rounds 6` the same seed still failed, in a round of 1% loss that follows one of 30% and also retires the cluster's authority.

- Retiring closes every connection, and a large command that was in flight then waited up to 6 s to be repeated. The transport now
  tells the caller of a break (`c6793eb`). The seed failed again, with waits of 14 s that had begun before the retirement.
- Heavy loss leaves BBR with an estimate of about 1 Mbit/s, which it raises by a quarter every eight round trips. Our restarts would cure
  that, but came only between writes, and one write took the whole backlog. A write now takes 256 KiB.

| Eight runs each of four rounds, four at a time | Failed | Least throughput of a region in 3 s | Worst p99 |
|---|---|---|---|
| The whole backlog | 2 | 0.3 MB/s | 10.5 s |
| **256 KiB at a time** | 0 | 1.2 MB/s | 8.5 s; otherwise 5.3 s |

So few runs suggest a gain and do not prove one.

## Not solved

This workload nearly fills a long link that loses 1% each way. The audit's rule wants one acknowledged write of every record, from writers
that mostly give up or expect a stale version. One of the two failures above had no collapse in that round, so it may fail by chance.
