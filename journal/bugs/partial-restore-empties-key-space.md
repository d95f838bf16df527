# After a restore of some homes, the others read as empty

- **Found by** an independent model-run test (`cases/restore/partial-restore-empties-key-space`).
- **Showed:** after `restore --home` into a new cluster, a list of a key space that was still to be restored exited 0 with no records, and its waiters gave up.
- **Cause:** any restore ended the cluster's wait for one, and the homes that it left out were then unknown.
- **Fix:** the first restore into a new cluster adds all the backup's homes. Those that it does not fill are closed, and named.
  To keep the cluster waiting instead would have left no way out for an operator who wants only some homes.
- **Cost:** such a restore needs the quorums of the other homes' regions too, or `--region`.
- **Test:** `TestRestoreKeepsTheAuthority` in `internal/control/backup`, and the case.
