# A copy under heavy writes started again for ever

- **Found by** an independent model-run test (`cases/disks/heavy-writes-stop-catch-up`).
- **Showed:** with 256 MiB of memory, and writes that took half of the link, a voter installed snapshot after snapshot.
- **Cause:** the log that follows a snapshot was kept only in the leader's memory, and dropped when that ran short.
- **Fix:** for a follower that is a whole checkpoint behind and makes progress, the leader keeps its log's segments, and reads what has left the memory from there (`replica/spill.go`).
- **Cost:** up to 1 GiB of the leader's disk, and at most half of what it has to spare, until the follower has caught up. The leader's loop reads those segments itself.
  A copy still starts again if the writes need more than that, or the whole link.
- **Tests:** `TestLogThatDoesNotFitInMemoryIsHeldOnDisk` in the simulator, and `TestKeptEntriesCanBeReadUntilTheyAreLetGo` in the store.
