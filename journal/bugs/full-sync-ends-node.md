# A sync that found no room ended the node

- **Found by** the developers, after the fixes for full disks.
- **Showed:** thin and networked volumes take a write and refuse its sync. The log waited for room then, but a checkpoint or Pebble's manifest ended the process.
- **Cause:** only writes were repeated. A sync alone must not be: the kernel forgets the pages that it could not save, and the next one succeeds.
- **Fix:** what the sync was to save is written again first: a checkpoint's whole table, or the manifest's newest bytes. Syncs of folders are repeated. Any other error of a sync still ends the node.
- **At a start** (`cases/restore/refused-sync-ends-start`) the first fix left three syncs that ended the node: of the folder's stamp, of the log that the last run left, and of the end of a founding.
  A segment is now read before its sync, and written again from that copy. A node without a stamp waits for room, and one that has it goes on.
- **Test:** `TestASyncThatFindsNoRoomIsDoneAgainWithItsWrites`, on a file system that loses what it refuses, `TestAStartWritesAgainWhatARefusedSyncMayHaveLost` and `TestAFirstStartWaitsForRoom`.
