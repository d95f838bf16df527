# A restore could not resume while its follower ran

Found by an independent model-run test, `cases/backups/restore-beside-follower-cannot-resume`.

**Showed.** The repeated command found its generation spent, and the homes stayed closed.

**Cause.** A restore was known by the checksum of the merged file, which changed with each append.

**Fix.** It is known by the backup alone. Each home has an *edition*, the count of its applied changes, and one that is half restored starts again if that differs. Several `restore --home` can so share a generation, as with a plain backup.

**Cost.** The new command refuses to restore a followed backup through a node of 0.6.0, which would mix two editions.

**Test.** `TestAFollowedBackupRestoresTheLatestWrites`.
