# A revert took the backup of another cluster with the same name

- **Found by** an independent model-run test. The command exited 0, made 102 foreign records and deleted the live one. It was never released.
- **Cause:** it compared only the clusters' names, so that a restored cluster could use its forerunner's backup. Names are for people, and the default is the same everywhere.
- **Fix:** it compares the ID and the incarnation too, and `--other-cluster` says that a difference is meant. The test is `TestABackupOfANamesakeIsRefusedUnlessItIsAskedFor`.
