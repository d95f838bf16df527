# A quick restore granted a record whose old owner still believed

- **Found by** an independent model-run test (`cases/restore/quick-restore-two-believers`).
- **Showed:** a script stopped a cluster, founded another on other machines and restored, all in 4.5 s. An owner with a TTL of 10 s believed for 5 s beside the new one.
- **Cause:** a restore opened its homes at once. Only `recover-cell` waited for leases to run out.
- **Fix:** a node fills no home until 12 s after it first began to restore a backup of that cluster. The manual has the old cluster stopped before that.
- **Not taken:** counting from the new nodes' start, since they may be started before the old ones stop.
- **Cost:** 12 s for a restore, also of one home into a running cluster.
- **Test:** `TestARestoreOutlastsTheOldLeases` in `internal/control/backup`. The case gave no verdict unless the grant came within 9 s, which no wait could meet. It now asks that of the restore's start, within 7 s.
