# A follower resumed behind bytes that had never been saved

Found by an independent model-run test, `cases/media/follow-resumes-over-failed-sync`.

**Showed.** One sync failed, and the command was run again. After a reboot the restore found damage there, and every later change was lost.

**Cause.** The kernel keeps the pages of a failed sync as clean. The second run read them back, and appended behind a hole.

**Fix.** A mark is written only after a good sync. A follower that resumes cuts the file at its last mark, and writes and syncs the rest anew. It keeps that rest, since after a disaster no feed could give it again.

**Cost.** One more sync at each start.

**Test.** The case, which needs a real file system that fails. `TestABackupWithItsChangesIsTheLatestState` checks that resuming drops nothing.
