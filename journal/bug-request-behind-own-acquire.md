# A request waited behind its own session's place in the queue

- **Found by** an independent model-run test (`cases/history/request-behind-own-acquire`).
- **Showed:** while one goroutine waited in `Acquire`, a `Request` of the same key sent nothing, and waited for as long as its context lasted. A `Create` there gave `ErrHeld`, not `ErrExists`.
- **Cause:** a Go session has one claim for each key, and every later one waited for it.
- **Fix:** the plain claim is withdrawn, and the request goes first. Both calls get its lease. If a read shows that the owner is of another pool, the request fails at once and nothing is withdrawn.
- **Not chosen:** two claims for one key, which would have to agree on whose cancel ends a lease that both may have been given.
- **Cost:** a read and a cancel before such a request. If it then fails or is given up, the `Acquire` queues again, at the back.
- **Test:** `TestARequestDoesNotWaitBehindItsSessionsPlaceInTheQueue`, which failed without the fix, and the case.
