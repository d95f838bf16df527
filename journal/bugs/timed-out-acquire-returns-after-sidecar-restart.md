# An acquire that had timed out made its caller the owner after the sidecar's restart

- **Found by** an independent model-run test (`cases/sidecar/timed-out-acquire-returns-after-sidecar-restart`).
- **Showed:** a machine was cut off with an acquire on its way, and the call failed as unknown. Its sidecar was restarted, the cut healed, and the same session ran work on the record.
- **Cause:** a program kept [a receipt](failed-acquire-returns-after-sidecar-restart.md) only until its call was answered or asked again, but a cancel can outlast both. So can a withdrawal, which waits for the work.
- **Fix:** the sidecar sends `undoing` with the receipt as a cancel or withdrawal begins, ahead of the answer and of the call's next receipt, and `undone` once the cell has taken it.
  The Python and Java libraries give the next sidecar those that are not undone.
- **Cost:** two more local messages for each cancel, two events in the protocol's revision 1, and `Controller.Undoing` in Go.
- **Tests:** `TestAProgramHasAReceiptUntilItsAcquireIsUndone`, `test_a_cancel_that_outlasts_its_call_is_left_to_the_next_sidecar`, `aCancelThatOutlastsItsCallIsLeftToTheNextSidecar`, and the case.
- **What is left:** the race with a cell that is away while the session reopens, as on that page.
