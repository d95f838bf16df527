# Three old disks left a cell neither a leader nor a recovery

- **Found by** an independent model-run test (`cases/restore/old-disks-block-recovery`).
- **Showed:** with three of five disks behind their marks, the cell elected nobody, and `recover-cell` said for ever that it could.
- **Cause:** [such disks now count as empty](vouch-ignores-mark.md) in an election, but the recovery counted them as state when all voters answered.
- **Fix:** it counts as the replicas do, and status names the way out. It costs nothing.
- **Test:** `TestRecoveryRefusesWhileAMajorityIsPossible` in `internal/control/backup`.
