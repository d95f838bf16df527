# After a restore of one cell's salvage, the other homes read as empty

- **Found by** an independent model-run test (`cases/restore/salvage-file-empties-key-space`).
- **Showed:** in a cluster made with `init --for-restore`, after a restore of the file of a `recover-cell`, a list of a key space exited 0 with 2 of 6 records, and a waiter gave up.
- **Cause:** the last part of any file ended the cluster's wait, though a salvage of one cell, or a partial one, cannot name the homes that it lacks.
- **Fix:** only a file that lists every home ends the wait. An operator who has none ends it with `admin open-home --unlisted`, which the restore and status name.
  A backup of a cluster that still waits is marked partial, or its restore would end the next cluster's wait.
  To end the wait once no known home is closed was rejected: a salvage may cover all the topology's homes and still lack others.
- **Cost:** until then, every list across homes is refused, and status is degraded.
- **Test:** `TestAFileThatMayLackHomesDoesNotEndTheWaitForThem` in `internal/control/backup`, and the case.
