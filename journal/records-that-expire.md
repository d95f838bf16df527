# Records that expire

A record whose owner had gone stayed for ever. The delete had to be an entry of the log, never early by any clock's date, and free for records that do not use it.

## Where the time is kept

| Option | Why not |
|---|---|
| A date in the record | A leader whose date is ahead deletes live records |
| Only the leader times records | Every election starts every time afresh |
| A replicated count of elapsed time, which the leader advances by entries | It would survive restarts and moves. But an idle cell would write for ever, and each write would save a stamp in the record, whose 128 bytes are full, or end the sharing of its traits |
| **Every replica times records by its own monotonic clock, and the leader names those that are due** | Chosen |

The log has only the setting, among the shared traits, and deletes that name a version and a fence. A delete that a write or a grant has overtaken so does nothing, and replicas need not agree on any time.
A follower applies an entry after its leader, so a new leader's timers can only be later.

The price is that a restart or a move starts a replica's timers afresh, so an expiry of a month may never come in a fleet that is upgraded every week. The replicated count is the cure, if that matters.

A timer is dated by the first reading of the clock *after* its entry was applied. The reading before may be from before a pause of the process, and would make the record early by that long.
A write only notes its time. The heap is put right when the timer comes up, so a record that is written often costs one map lookup for each write.

A record without an expiry keeps its 128 bytes. `BenchmarkWriteUnderQuotas/none` gave 1.56, 1.27 and 1.43 µs before, and 1.36, 1.40 and 1.28 µs after, in turn. An event in memory grows by 8 bytes.

## A million at once

`bench/undo -expire`: a million held records fall due within a second or so, in a key space. Three nodes and the owners share three cores. The failovers are of 2,000 other records, after a crash, three in each run.

| A cell's steps | All deleted in | The failovers took | A bystander's p50 and p99 |
|---|---|---|---|
| None: the calm | | 7 to 15 ms | 2 and 5 to 8 ms |
| 1,024 records, 40 ms apart | 36 s | 108, 23, 57 ms | 7 and 228 ms |
| **256 records, 20 ms apart** | 49 s | 123, 70, 101 ms | 8 and 73 ms |

The smaller steps were meant to help the failovers, and helped only the bystander.

The sweep is a chore in [the order of work](../docs/architecture.md), and has one step in the log at a time. It stood still for about two seconds after each failover.
So a failover is late by up to a tenth of a second on these full cores. What it waits for was not measured: it may be the notices to owners that are already on their way, or the checkpoints.
