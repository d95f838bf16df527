# A restore that could not fit spent its generation

Found by an independent model-run test, `cases/backups/restore-outgrows-disks`.

**Showed.** 120 MB passed the dry run for disks of 128 MB, and the restore stopped half way.

**Cause.** It asked only whether a cell was short already.

**Fix.** The command measures each home as a store would compress it, and the node compares the sums with each voter's free disk and reserve. Plain sizes would refuse backups that fit.
Memory for keys is still checked only as pages arrive, and a restore that stops there resumes once there is more.

**Cost.** Checking a file also compresses it. A running cluster's history counts as used though it would give way, so `--skip-space-check` can pass over the estimate.

**Test.** `TestARestoreThatCannotFitIsRefusedInItsDryRun`.
