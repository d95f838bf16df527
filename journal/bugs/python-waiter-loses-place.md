# A waiter went to the back when its grant came recalled

- **Found by** an independent model-run test.
- **Showed:** the first in the queue was served last, behind a request.
- **Cause:** both libraries cancelled such a grant and queued again, Go only if the lease was in doubt.
- **Fix:** a waiter gets the recalled lease.
- **Cost:** a Python `acquire(wait=True)` can return a lease that is not `held`.
- **Test:** `test_a_waiter_takes_a_lease_that_comes_recalled` in `python/test_moves.py`.
