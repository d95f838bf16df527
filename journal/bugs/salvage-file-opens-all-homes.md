# Restoring one cell's salvage opened every other home empty

Found by an independent model-run test, `cases/restore/salvage-file-opens-all-homes`.

**Showed.** After `init --for-restore`, the file of `recover-cell --save` was restored first. A controller was granted a blank record in another home, whose restore was then refused.

**Cause.** Any file restored without `--home` counted as the whole fleet.

**Fix.** The node decides: neither one cell's salvage nor a partial one opens other homes. Homes that are opened empty are named, also by the dry run. The same blank grants came from a salvage of 0.3.0, which saved lost homes as empty ones: its warnings now mark them lost. And `open-home` stays refused after a recovery in a cluster that awaits its restore.

**Cost.** None.

**Test.** `TestOnlyAWholeBackupOpensOtherHomesAndCopiesSpendGenerations`, `TestHomesThatASalvageOf030SavedEmptyAreLost`.
