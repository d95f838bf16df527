# An interrupted rehearsal could not resume while the first cluster wrote on

Found by an independent model-run test, `cases/backups/rehearsal-beside-follower-cannot-resume`.

**Showed.** The repeated command refused a home that it had itself restored.

**Cause.** That home's [edition](restore-beside-follower-cannot-resume.md) had changed since, and was hashed into its stamp.

**Fix.** The edition is added to the stamp, so a home that serves any edition of this restore is known, and left as it is.

**Cost.** Such a home is of an earlier moment than the others. The command [says so](later-changes-pass-for-restored.md).

**Test.** `TestOnlyAHomeThatHasServedRecordsIsFilledByAnotherEdition`.
