# Ctrl-C of a restore could end the node that it asked

Found by an independent model-run test, `cases/wide/interrupted-restore-ends-node`.

**Showed.** The node panicked with a nil pointer. A cell that took over 2 s to answer would have done the same, also in a recovery.

**Cause.** The check for space read a ping's reply before its error.

**Fix.** It returns the error first. The other callers already did.

**Cost.** None.

**Test.** `TestAnInterruptedCheckForSpaceIsAnError`.
