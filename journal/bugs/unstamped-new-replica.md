# A start that was cut short put a new replica on probation

- **Found by** an independent model-run test, whose injected errors left `.unconfirmed` folders in a cluster that never ran 0.3.0.
- **Cause:** a replica's folder is stamped after its store has opened. A crash between the two left files that looked like those of 0.3.0. Setting them aside also deleted the group's tombstone.
- **Fix:** files with an empty log count as blank. It costs nothing.
- **Test:** `TestFilesFromAStartThatWasCutShortAreNotInDoubt` in `internal/node/host`.
