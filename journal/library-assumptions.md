# What the code assumes of its libraries, and what overload showed

The code was read against the source of raft v3.7.0 and the relevant parts of Pebble v2.1.7, gRPC v1.86 and
renameio. A five-node development cluster was then given bad input and floods. Most faults were not in what a
library promises, but in what the code took it to bound.

## Faults

| Assumption | What is true | Fix and test |
|---|---|---|
| A snapshot's switch and the end of the old state are one step | The log's goroutine dropped the old generation before the replica's had heard. A stale read in between finds a record with no value and panics. The simulator's disk does both in one step, so it could not see this | The next save drops it. `TestOldStateOutlivesTheSwitchUntilTheReplicaKnows` |
| Raft's limits bound the log in memory | They bound what is uncommitted. What is applied stays until a checkpoint, and Pebble is slower than the log, so each checkpoint was larger than the last | Large commands are refused, and a follower drops entries, behind a slow checkpoint. `replica/overload_test.go` |
| A read is cheap | All that one read index confirmed were answered in one call, during which the leader sent no pulse | 8 MiB a turn. `TestLargeAnswersTakeTurns` |
| gRPC's flow control slows a sender | A stream's first message is queued whatever its size, and a unary handler never learns when it left | The codec counts large buffers until gRPC frees them. `TestUnreadAnswersAreCharged` |
| 12 MiB of watch events cost 12 MiB | `UnmarshalVTUnsafe` makes a value part of its entry, which may be mostly refused writes | Events also end after 48 MiB of log. `TestEventsDoNotPinRefusedWrites` |
| renameio makes a file durable | It syncs the file, not the directory, so a replica's deletion could outlast its tombstone | The directory is synced. No test: that needs a file system that reorders |
| A salvage may skip changes of membership | They void reports of silence, so a void expiry could fence the writes after it | They are replayed. `TestSalvageReplaysChangesOfVoters` |
| Pebble's `Ingest` is durable when it returns | Not if a table overlaps the memtable. Pebble then queues it and relies on its own log, which is off. The memtable looked empty, but each start leaves a range deletion there, and the first checkpoint after a snapshot overlaps that. The log behind it was already being cut | `DisableIngestAsFlushable`. `TestACheckpointOverUnflushedDeletionsSurvivesAPowerCut` |
| The log may be dropped up to any checkpoint | Only up to what *Raft* knows to be applied, and it learns that a batch at a time. Once batches were applied in steps, a checkpoint could lie inside one. Raft scans its unapplied entries before it stands, and panics if they are gone | No checkpoint inside a batch. `TestAReplicaCanStandInTheMiddleOfABurst` |

Peak resident memory, from one run each on six cores of a busy machine:

| Load | Before | After |
|---|---|---|
| 128 writers of 1 MiB to new keys, 15 s | 2.9-4.1 GB on every voter; 1,669 writes | 0.5-0.7 GB; 1,395 writes |
| 2,000 readers of one 1 MiB value, 6 s | 3.2 GB, five elections, slowest call 11.5 s | 0.25 GB, no election, 2.3 s; 55% refused |
| 1,000 watches that nobody reads, under 1 MiB writes | 2.2 GB | 0.6 GB |

A bystander's lease survived all of them, before and after.

## Formatting a replaced disk

A formatted disk holds the founding state, so a ballot took it for one that remembers. With a majority in
place that did no harm. But with two formatted, two behind and the fifth away, the four elected a leader
without the last writes. That is three faults and a broken rule, yet two *empty* disks would have waited.

The first fix was in the ballot: once a peer has shown that the group is in use, the founding state alone counts as
none. Three or more of 1,500 simulator seeds then stalled, one of them for ever, because an honest founder that
has pledged and not yet got an entry looks just the same. So the node now asks the other founders before it
founds, as it already asked the parent for later groups, and stays empty if one has applied anything
(`TestFormattingReplacedDisksLosesNothing`). At first it waited a second for their answers. That still trusted silence: if no founder with data
answered in that second, the group was founded anew. So a group now starts only when every founder says that it is new
(`TestFormattedFoundersWaitForTheLast`).

## Assumptions that hold

- **Raft.** With asynchronous writes only synced entries are applied, so a checkpoint never passes the log. Votes
  and acknowledgements ride on the storage message. The commit index is saved with the entries, which changes of
  membership rely on. Reads are confirmed by a counter that each term resets, so duplicated and reordered
  heartbeats are harmless. A lone voter answers reads at once, and `issueReads` waits for its term's first entry.
  A refused change becomes an empty entry, which names no term and is skipped. The leader copies proposals.
- **Pebble.** `Open` syncs the directories that it creates. `Ingest` links the tables and syncs their directory before it
  records them, and unlinks the first names afterwards. It refuses tables that overlap each other. Only the first of a
  write's tables has range deletions, and no checkpoint of an old generation starts once a snapshot is staged, so they
  never do. A write with nothing in it is accepted.
- **gRPC.** The codec copies out of the pooled buffer before freeing it. Each stream has one sender and one
  receiver. Only a status with the API's own details, or a code that shows a refusal, counts as one. The generated decoder does not check UTF-8, but keys, names, hosts and
  queries are checked after it.
- **gRPC under `inflow`.** The tap runs on the connection's reader, and its context becomes the call's. `WriteStatus` only
  queues a frame, so that reader may call it; it cancels the call's receive, and a later status is ignored. No
  compressor is linked in, so a request is no larger than the bytes that were metered.
- **Sockets.** Pointers become integers inside the call expression, and the descriptors never block.
- **Restore.** `RESTORE` names the epoch after the surveyed one, so a move that began meanwhile refuses it, and it
  checks for records in the step that closes the home. Floors come from the root and stay inside a generation.

The bounds on arriving requests, and gRPC's use of wall clocks, are in [api-connections.md](api-connections.md).
