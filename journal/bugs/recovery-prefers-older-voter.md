# A recovery preferred a voter's older disk to a former voter's newer one

- **Found by** an independent model-run test (`cases/restore/recovery-prefers-older-voter`).
- **Showed:** two voters went down a second apart, and repair replaced the later. After the other replicas were lost, both returned, and the recovery lacked a write that the former voter had.
- **Cause:** former voters were looked for only if no listed voter had any replica.
- **Fix:** they are looked for whenever a cell has no leader.
- **Cost:** each such survey asks every site once.
- **Test:** `TestASalvagePrefersAFormerVotersNewerReplica` in `internal/control/backup`, and the case.
