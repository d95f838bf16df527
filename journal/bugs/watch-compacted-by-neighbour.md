# Another home's writes ended a watch that had missed nothing

- **Found by** an independent model-run test.
- **Showed:** 4 of 4 watches of a quiet prefix ended as compacted after 12 MiB of writes elsewhere in the cell.
- **Cause:** a waiting watcher is moved past other keys' changes only now and then, and those were dropped first.
- **Fix:** a home keeps the keys of its last 256 dropped events, and a watcher that none of them concerns goes on.
- **Cost:** up to 256 keys in memory for each home.
- **Test:** `TestAnotherHomesWritesDoNotEndAWatchThatHasMissedNothing` in `internal/core/lease`.
