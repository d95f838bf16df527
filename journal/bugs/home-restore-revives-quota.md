# A restore of one home brings back removed quotas

Found by an independent model-run test, `cases/backups/home-restore-revives-quota`. It is open. Release 0.6.0 passes.

**Shows.** A restored cluster has removed a quota. `restore --home` from the same backup sets it again in every home, and does not say so. A tenant elsewhere is refused as over quota.

**Cause.** `planRestore` merges the backup's quotas at each new generation of any cluster but the one that made the backup, and not only at its first restore.
