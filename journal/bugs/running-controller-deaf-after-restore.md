# A running controller ignored its grants after a restore

- **Found by** an independent model-run test (`cases/restore/running-controller-deaf-after-restore`).
- **Showed:** a standby owned a record for over 60 s without knowing.
- **Cause:** the library ignored attachments below the old cluster's last.
- **Fix:** see [old-lease-resumes-after-restore](old-lease-resumes-after-restore.md).
- **Cost:** the same.
- **Test:** `TestClientsThatOutliveTheirCluster` in `internal/server`.
