# Going back to a moment

A bad deploy overwrote 10,000 records in a model-made study. A followed backup had every change, but `restore` took no time and refused a home with records.
The study's workaround needed a journal of its own, took 27 to 29 s, and turned the owners' 5,000 and 5,000 records into 3,431 and 6,569.
The same scene with `revert` takes 4.4 s, of which 1.4 s is the plan, and ends with 5,000 and 5,000.

## Which clock dates a change

| Option | Why not |
|---|---|
| The marks in the file of changes, which the follower writes each second | A mark says only that everything *before* its time is there. Batches up to 2 s later precede it, and after the follower has been away, hours of them. The damage would be restored with the rest |
| The leader's date alone, which every entry already had | One leader whose date is an hour ahead cuts its homes at its first write, silently. One that is behind lets the damage in |
| **Both** | Chosen. The leader's date counts within the window from the last mark to the batch's arrival |

The cut is a prefix of each home's history, so no clock can produce a state that never was. An event in memory grows by 8 bytes, and a batch in the file by 16.

## Not writing behind an owner

| Option | Why not |
|---|---|
| The command acquires, writes and hands back, as the workaround did | A kill leaves records with a dead session, and they fail over to anyone. Pools and failback are lost |
| The cell keeps the old value with the record, and applies it at the release | A batch over several records needs all their releases, so the cell would keep plans and values, through checkpoints and moves |
| Released records wait unowned, as the parts of a recalled bundle do | Anyone can acquire one meanwhile, and a session's end would have to find them |
| **A loan: a released record still counts as its owner's, and is only fenced** | Chosen. Failovers, drains and moves know nothing of it. It is one word among the shared traits |

A loan's number comes from the fence counter, which rises across moves. The leader ends those that no step has renewed, so a killed command costs its records 2.5 to 5 s.
A step says what the plan saw and what it wants. A record that is as wanted is not written, so steps can be repeated with no receipt.

A version does not show that a record is unchanged, since one that is deleted and made again starts at 1. A fence changes with every failover. So the cell compares the value's hash, but only when the fence differs.

## A batch is never half undone

Cutting between batches is not enough. If one record of a batch is left because it has changed, the others must be too. So the plan joins all that any later batch wrote together, and each bundle, into a unit.
It reads the batches that the file lacks from the live feed, after the list, since the list's pages are of different moments.
Overlapping batches can join a whole home. Such a unit is borrowed at once and written in parts, which is the one case in which a kill leaves something half undone until the next run.

## Speed

`bench/undo`: records of 100 bytes in a key space, four owners, and a bystander that writes 200 times a second. Three nodes, the owners, the follower and the command all share three cores. One run each.

| Pacing, 200,000 records, no delay between nodes | Time | Bystander's p50 | Its p99 |
|---|---|---|---|
| The calm | | 1.8 to 2.7 ms | 6 to 21 ms |
| A fixed 48 pages of 256 | 27 s | 2.2 ms | 155 to 247 ms |
| A window that follows the steps' own delay | 54 s | 2.4 ms | 27 ms |
| The same, once returned leases no longer passed for a failover, and one home asked for its whole cell | 15.6 s | 5.9 ms | 30 ms |

The wrong guess was that the processor was the limit. A trace of the steps showed that four answers in five said "wait": a page of over 64 unasked grants counts as a failover at the owner's node, so the revert yielded to itself.
Its 64 homes then each asked again ten times a second, which made 11,600 of 14,000 steps. The last two changes were not measured apart.

| As built | Time | Bystander's p50 | Its p99 |
|---|---|---|---|
| 1,000,000 records, no delay | 90 s, of which 7 s is the plan | 2.1 to 6.5 ms | 9 to 36 ms |
| 200,000 records, 80 to 120 ms between regions | 15.5 s, of which 3.6 s is the plan | 83 to 114 ms | 104 to 261 ms |

The aim was a million in a minute, with other writers within twice their calm. **On three cores both are missed**, but for the median across regions.
A record costs the three nodes 150 µs in all, against 45 µs for a plain write: two steps, a release and two pushes, in a flat profile. A million in a minute so needs 2.5 cores for the nodes alone. No larger machine was tried.
Left to gain: a recall repeats the value that its owner has, which is 8% of the leader's time, and each release is an operation of its own.
