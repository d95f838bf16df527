# A slow backup replaced a newer one

Found by an independent model-run test, `cases/restore/backup-replaces-another`.

**Showed.** Two backups named one file. Both exited 0, and the older won.

**Cause.** The name was checked at the start, and taken by a plain rename at the end.

**Fix.** The file gets its name by a hard link, which fails if the name is taken. Without hard links the name is reserved by an exclusive create.

**Cost.** None.

**Test.** `TestASlowBackupReplacesNoOther`.
