# A backup after the upgrade barred the way back to 0.3.0

- **Found by** an independent model-run test (`cases/restore/new-ledger-blocks-way-back`).
- **Showed:** after one backup by 0.5.0 into the same folder, 0.3.0 refused to restore the backup from before the upgrade.
- **Cause:** `backup` started a ledger whose line kept the cluster's incarnation in `pending`. 0.3.0 refuses unknown fields.
- **Fix:** a line of generation 0 has the incarnation in its cluster ID. Lines of the earlier form still count.
- **Cost:** none.
- **Left:** as in 0.4.0, a restore writes `pending` until its cluster has entered the generation. If it is abandoned just then, delete that field before 0.3.0 reads the ledger.
- **Tests:** `TestABackupLeavesALedgerThatRelease030Reads`, `TestAPendingLineOfGenerationZeroStillCovers`.
