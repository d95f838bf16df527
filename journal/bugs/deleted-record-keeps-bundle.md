# A waiter's new record had the deleted one's label and pool

- **Found by** an independent model-run test (`cases/moves/deleted-record-keeps-bundle`).
- **Showed:** a handoff of one new record took another along, and the old pool inherited them.
- **Cause:** a delete with a queue cleared only value and version.
- **Fix:** it clears label, pool and origin too.
- **Cost:** none.
- **Test:** `TestACancelSaysWhetherItsWaiterMayHaveBeenGranted` in `internal/core/lease`.
