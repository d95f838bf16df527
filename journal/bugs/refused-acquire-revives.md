# A refused acquire brought a deleted record back

- **Found by** an independent model-run test (`cases/history/refused-acquire-revives`).
- **Showed:** 5 of 5 deleted records existed again, blank.
- **Cause:** the caller was told "refused" while it was still in the queue, and a delete grants the next waiter a blank record.
- **Fix:** the library waits for its cancel, whose answer says whether the waiter was still in the queue. If not, the outcome is unknown.
- **First attempt:** the cancel removed a record that only its acquire had made. `cases/history/checked-history` then found 13 to 21 deletes a run that no caller had asked for, and waiters that were turned away by them.
- **Cost:** see [refused-acquire-changes-pool](refused-acquire-changes-pool.md). The Go library of 0.4.0 still says "refused" too early.
- **Test:** `TestACancelSaysWhetherItsWaiterMayHaveBeenGranted` in `internal/core/lease`; `TestAWaiterIsRefusedOnlyOnceItHasLeftTheQueue` in `client`.
