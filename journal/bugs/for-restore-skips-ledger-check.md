# Two ways past the refusal of a lost ledger

- **Found by** an independent model-run test (`cases/restore/for-restore-skips-ledger-check`, `cases/restore/backup-hides-lost-ledger`).
- **Showed:** with every ledger lost, generation 1 was accepted a second time, and fences repeated.
- **Causes:** a cluster from `init --for-restore` was taken to know its generations even when its folder counted none. And a backup of a restored cluster started an empty ledger.
- **Fix:** only a count above zero stands for a ledger. A new ledger begins with the generation of the cluster that is backed up.
- **Left:** [three more ways](reformat-skips-ledger-check.md).
- **Cost:** a backup that was copied without its ledger needs `--new-ledger` for its first restore too. The set-up of `restore/copied-backup-repeats-fences` now passes that, both times.
- **Tests:** the cases, and `TestALedgerThatARestoredClusterStartsKnowsItsGeneration` in `internal/control/backupfile`.
