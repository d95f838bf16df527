# A waiter took one record out of a bundle that was failing over

- **Found by** an independent model-run test (`cases/moves/waiter-splits-bundle`).
- **Showed:** a controller without a capacity had queued for one of three records. The owner died, and the bundle had two owners, beside a standby with ample room.
- **Cause:** each record's queue came before its bundle. Drains, closes, successors and requests split it in the same way.
- **Fix:** a waiter for part of a lot stands back, and keeps its place, while another can take all: a request, a waiter for the whole, a successor or an heir. The next deal decides, and serves the queue if it names no heir that fits. A revoke serves the queue first, as before. Entries of earlier releases replay as they did.
- **Options that lost:** the whole bundle for the waiter, which would not know what to do with the rest. To wait for room to be divided anew would keep a queued controller from an unowned record for up to 9 s, on top of a TTL of up to 10.
- **Cost:** such a waiter can be passed over for as long as the bundle keeps finding owners. After a release it waits one more log entry. The bundle still splits if its cell has no heir with room at that moment.
- **Test:** `TestAWaiterForOneRecordDoesNotSplitABundleThatAnotherCanTake` in `internal/core/lease`, and the case. `TestNoRecordWaitsForNothing` now lets an orphan have a queue until the next deal.
- **The fix was incomplete,** and caused two bugs: see [the sequel](awaited-bundle-is-no-plain-lot.md).
