# A restore of a followed backup split bundles

Found by an independent model-run test, `cases/backups/followed-restore-splits-bundles`.

**Showed.** 2 of 12 bundles had two owners after the restore.

**Cause.** A bundle is the records of one label and one holder. The backup numbered the holders, while the changes named them by a hash of the owner's name.

**Fix.** Both now use a hash of the holder's session, which a change of owner carries for a backup. Where older changes lack it, all of the label in that home comes back as one bundle, with a warning.

**Cost.** About 10 more bytes for each bundled record in a backup and in the history. It needs the format of 0.7.0.

**Test.** `TestAFeedKnowsAllThatABackupWould` compares a feed's copy with the saved state over random histories. `TestABackupWithItsChangesIsTheLatestState` does so for the merge, and `TestAFollowedBackupRestoresTheLatestWrites` compares both kinds of backup on real nodes. `TestChangesOfRelease060ResumeAndSplitNoBundle`.
