# A restore dropped the backup's quotas

Found by an independent model-run test, `cases/feeds/restore-drops-quotas`.

**Showed.** With any quota set before the restore, a tenant made 10 records under a limit of 2.

**Cause.** Only a root that had never had a quota took the backup's.

**Fix.** A new cluster takes each one whose prefix has none. The cluster that made the backup keeps its own, since it may have removed some on purpose.

**Cost.** A restore is refused if there would be more than 256.

**Test.** `TestAFollowedBackupRestoresTheLatestWrites`.
