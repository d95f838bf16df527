# The command of 0.5.0 restored a followed backup without its changes

Found by an independent model-run test, `cases/restore/old-command-restores-without-changes`.

**Showed.** It exited 0, and 10 of 10 writes were missing.

**Cause.** Only a field that it does not know said that the file is half of a backup.

**Fix.** Once the format of 0.7.0 is on, a followed backup has a header that older releases refuse.

**Cost.** The command of 0.6.0 refuses it too. It would have [split bundles](followed-restore-splits-bundles.md).

**Test.** `TestAFollowedBackupRestoresTheLatestWrites`.
