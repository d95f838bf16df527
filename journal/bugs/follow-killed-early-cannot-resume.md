# A follower that was killed early could not resume

Found by an independent model-run test, `cases/backups/follow-killed-early-cannot-resume`.

**Showed.** The same command exited 2 for good, and so did the restore.

**Cause.** The backup appeared before its file of changes, whose cursor was only in memory.

**Fix.** The file of changes is written first. If the backup is there the command resumes, and otherwise it starts again, unless that file holds changes.

**An idea that lost.** Resuming with an empty cursor would have joined the backup to the changes of whichever cluster answered.

**Cost.** A failed start leaves an empty file of changes.

**Test.** `TestABackupThatNeverAppearedBeginsAgainButReplacesNoChanges`.
