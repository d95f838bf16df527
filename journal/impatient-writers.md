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

## Not solved

In that run the p99 was 0.6 to 1.2 s, but 3.2 s in one earlier stretch of 3 s, which we did not trace.
