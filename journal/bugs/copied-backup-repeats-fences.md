# A copy of a backup repeated fences

Found by an independent model-run test, `cases/restore/copied-backup-repeats-fences`.

**Showed.** The same backup was fetched into a new folder for a second restore under generation 1, which was accepted.

**Cause.** Only the ledger beside the backup knew of the first restore.

**Fix.** `init --for-restore` counts the former clusters in the fleet's folder, and the new root refuses that many generations. That misses generations that were skipped or spent by `--home`, so the ledger is also kept with the operator's identity.

With a new folder, a new identity and no ledger, nothing can know, and the restore went ahead. Now a backup leaves an empty ledger beside its file, so that a missing one is a lost one. Such a restore is refused until the operator adds `--new-ledger`.
Older backups had no ledger before their first restore, and only get a warning.

If every copy of the ledger is older than the last restore, [only the date can help](old-ledger-repeats-fences.md). The promises assume an unused generation.

**Cost.** A cluster that was made for a restore and never used still spends one of the 511 generations. A restore writes a file into the identity's folder, if it may.

**Test.** `TestOnlyAWholeBackupOpensOtherHomesAndCopiesSpendGenerations`, `TestARestoreThatCannotKnowTheSpentGenerationsRefuses`.
