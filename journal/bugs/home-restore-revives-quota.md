# The restore of one home brought back quotas that had been removed

Found by an independent model-run test, `cases/backups/home-restore-revives-quota`.

**Showed.** In a restored cluster, tenants in other homes were then over quota. No release had this.

**Cause.** [The fix that keeps a backup's quotas](restore-drops-quotas.md) added them at each new generation, if another cluster had made the backup.

**Fix.** Only a cluster's first restore adds them, or one that it still awaits.

**Cost.** None.

**Test.** `TestOnlyAClustersFirstRestoreAddsQuotas`.
