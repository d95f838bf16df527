# Living within a machine

Figures are from four cores of a shared virtual machine that other work kept busy. Each is one run unless several are given.

## The problem

0.3.0 had a limit on nearly everything, but for each replica and with no regard to the machine: 96 MiB of inbox, up to 290 MB
of log before a checkpoint, 1 GiB more for a follower, 48 MiB each of events and of values read ahead. Eight writers of
1 MiB killed all five voters at 512 MB, and the replay of their logs killed them again. One writer filled five disks at once.

## Memory

| Option | Verdict |
|---|---|
| Smaller constants | They still multiply with the replicas, and slow large machines |
| A share divided equally among replicas | One busy cell beside three idle directories would get a quarter. Not built |
| **A holder may have twice what is free** | Chosen. Alone it gets two thirds, busy ones level out, idle ones shrink when others grow. One atomic add a turn, and the core sees only numbers |
| Serve old log from disk | Would let a slow follower avoid a snapshot on a small node. It needs a lazy Raft storage in the node and the simulator. Not built |

The log's allowance decides when to checkpoint, when the leader stops giving credit, and when a follower drops appends. A follower
drops them only while its own disk or loop is behind: entries that wait to be committed may need more entries to commit them.

| Cap, and load on one cell | Kills | Highest resident size |
|---|---|---|
| 512 MB, eight writers of 1 MiB | 0 | 234 MB |
| 256 MB, the same | 0 | 204 MB |
| 256 MB, 2,000 writers of 16 KiB | 0 | 156 MB |
| 256 MB, 125,000 records and 32 writers of 1 MiB | 0 | 242 MB |
| 256 MB, records created without end | Refused at 151,482 | |

The price is throughput: 20 MB a second at 256 MB, against 31 at 512. A follower that falls more than the allowance behind
copies a snapshot, and under such a load it may copy again until the load ends.

**Replay.** A log that was written with more memory, or by 0.3.0, may not fit. Mapping the segments would have been the shortest
way, but values point into their entries for an unknown time, and segments are reused. So a start first only notes where each entry
lies, and applies and checkpoints the committed part in pieces before Raft runs.

**Keys** must stay in memory, so they are a limit of their own, and a voter that reaches it is short just as for disk.

## Disk

The decision must be the same on every replica, and the full disk may be a follower's. Refusing at the leader's door would need the old
size of each value there, ahead of the log, and a second path for refusals. Instead each voter names its shortage in its pulse, the
leader logs the worst, and the state machine refuses. Refused values still pass through the log, which is bounded.

Refusing all writes would stop the main job for every tenant. So records now know their size, and a write that does not grow is served.

The reserve is a whole second copy of the largest replica. Every checkpoint overlaps the whole state, so a compaction needs that much,
and without it deletes free nothing. On disks of 100 MB one writer was refused at 32 MB, and three bystanders lost no write. That
wastes two thirds of a tiny disk; with many small cells it is little.

Our first rule let any short voter hold back its cell. Then a log file that filled one machine's disk would have stopped
the creation of records in all its cells, which was worse than the crash of 0.3.0. A voter far past its reserve is now left behind
if the others are a majority. Its writes wait for room instead of ending the process. That is safe because a repeat writes every byte again.

**Giving space back.** Pebble compacts by the number of checkpoints, and deletes make almost no log, so neither came. A replica now checkpoints
when its state shrinks, and the store compacts when its tables exceed twice the live data, at most every 20 s.

| | Disk |
|---|---|
| 203 MB live, while overwritten at 40 MB a second | Up to 1,295 MB |
| All deleted: 10 s and 20 s later | 157 MB, 2 MB |
| 64 MB live, 45 s after 532 MB of overwrites | 66 to 72 MB |

We considered estimating the garbage in the store from counts of keys. A thousand large values deleted among a million small ones defeat that.

## A replica's fixed cost

Twenty stores of 3 MB, each read once and then idle, on one thread. Three runs of each, in turn.

| | `8551696` | `47bd907` |
|---|---|---|
| Memory, MB | 89 to 90 | 39 |
| Wake-ups a second | 402 to 447 | 3 to 7 |
| Processor time, ms a second | 33 to 35 | 0.4 to 0.6 |
| Descriptors | 210 | 210 |

We had not known that each Pebble database polls for compactions ten times a second. The node's own scheduler has no timer, and runs
one compaction at a time, which the reserve relies on. That was not quite enough: Pebble deletes the replaced tables afterwards, so on a starved
node the next compaction made a third copy, failed, and rested for 5 s. On a full disk it now waits up to 1 s for the deletions. The caches and the log's buffers are shared.

Syncs were left alone. One log for all replicas would merge only the appends that already wait, and would be a new format.

## The collector in a failover

One cell's worth (`drill region-dark --regions 3 --sites 20 --records 39000 --writes 2000`), all on four cores. The write gap at p99, in turn:

| | Seconds | All nodes' memory |
|---|---|---|
| As it is | 2.73, 2.42, 2.58 | 3.7 GB |
| No collection for 4 s from the warning | 2.35, 2.42, 2.57 | 3.7 to 3.8 GB |
| 48 MB more between collections, always | 2.14, 2.20, 2.29 | 4.5 to 4.6 GB |
| As it is, a second series | 2.16, 2.39, 2.88 | 3.7 GB |
| Six times the replicas' data more, always | 2.31, 2.52, 2.45 | 4.1 GB |

Only the 48 MB looked better, and the second series shows noise as large as its gain. It could also take 48 GB where a thousand nodes share a machine.
None was kept. In the small fleet's profile of the burst, collection and page faults are each 3% of the busiest machines' time.

Checkpoints and compactions do wait for 4 s, on all of a node's replicas, once one sees a failover coming. We did not measure that alone.

## Ten times the records

In 0.3.0 a dead leader's restart and a read of all records took over 20 times as long with 650,000 records as with 65,000
(`kestrel bench growth`). Nine nodes shared the four cores, and the machine's speed varied threefold, so only causes and rough ratios are sure.

**The restart was not a restart.** The failover before it took 30 s, longer than repair waits, so the voter had been replaced, and the step
timed its successor's copy of the whole cell: 13.1 s. We had guessed at the replay of its log. The failover now takes 11 to 18 s, and the
restart took 2.6, 3.3, 3.8, 4.6 and 8.6 s in five runs, against about 0.8 s with 65,000. We also tried keeping more log for an absent voter,
and dropped that: the log had not been the cause. A snapshot now asks for its next chunk while it writes the last.

**The read had two causes.** A list got each value by itself, with a seek in every table; it now reads runs. And the step starts just after the
move, while ten replicas save or delete 650,000 records each, which at 65,000 is over before the read begins. Two thirds of that checkpoint's
time on the replica's loop went to indexing changes, half of them to keys that nobody reads again. Those now skip the index.

That did **not** shorten the step: 17.7, 18.7 and 23.4 s, against 18.1 s for 0.3.0. A second read, after the checkpoints, took 11.0 and 18.6 s,
against 1.8 and 1.9 s with 65,000. In its profile reading values is 17% of the node's time, and the collector, which marks every record, is 41%.
