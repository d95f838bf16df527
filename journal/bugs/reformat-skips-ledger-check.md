# Three more ways past the refusal of a lost ledger

Found by the developers, and shown by an independent model-run test. In each, every ledger was lost, a spent generation was accepted, and fences repeated.

| Case in `cases/restore/` | What passed for a ledger | Now |
|---|---|---|
| `reformat-skips-ledger-check` | The backup's own cluster ID, at sites that had been formatted again | The cluster must have the backup's incarnation, and fences as high as its |
| `early-backup-hides-lost-ledger` | The empty ledger that a backup of the new, empty cluster started | A ledger without a restore names the clusters that wrote to it, and covers only their backups |
| `short-count-passes-for-ledger` | The count of clusters in `fleet/former/`, which misses skipped generations and `--home` | The count still refuses low generations, but excuses nothing |

A backup also brings an existing ledger up to its cluster's generation, and warns if it cannot write one.

**Backups of 0.4.0 and earlier.** Their first restore has no ledger, so to refuse them all would break the documented way to use them. They are now refused where anything shows an earlier restore:
their own generation, or `fleet/former/`. With neither, and both ledgers lost, the second restore has the very inputs of the first, and gets the same warning.

**Cost.** `--new-ledger` in those three situations. The new lines use the ledger's old fields, so 0.4.0 still reads it.

**Tests.** `TestSitesThatAreFormattedAgainDoNotStandForALedger`, `TestALedgerCoversOnlyTheBackupsThatItCanKnowOf`, `TestOnlyAWholeBackupOpensOtherHomesAndCopiesSpendGenerations`.
