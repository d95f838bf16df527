# A recovery chose a full cell, and kept to it

Found by an independent model-run test, `cases/restore/recovery-picks-full-cell`.

**Showed.** The nearest cell was short of disk. The lost cell was retired, its pages were refused, and `--to` was ignored.

**Cause.** The choice ignored shortages, and a resumed call ignored `--to`.

**Fix.** Cells that are short are passed over before the retirement, and `--to` [changes the target](recovery-target-lost.md). It does not change by itself when a target fills up: the pages might fill each cell in turn.

**Cost.** None.

**Test.** `TestARecoveryChangesItsTargetOrDoesWithoutItsFile`.
