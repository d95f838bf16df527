# A request waited behind its own session's place in the queue

- **Found by** an independent model-run test (`cases/history/request-behind-own-acquire`).
- **Showed:** while one goroutine waited in `Acquire`, a `Request` of the same key sent nothing, and waited for as long as its context lasted. A `Create` there gave `ErrHeld`, not `ErrExists`.
- **Cause:** a Go session has one claim for each key, and every later one waited for it.
- **Fix:** the request has the cell turn the waiting claim into a request (`recall_for`), in its place and with its label. Both calls get its lease. A `Create` reads whether the record exists.
- **A first fix** withdrew the plain claim and sent the request instead. Another model-run test found three faults in it: the acquire lost its place (`history/request-loses-acquires-place`)
  and its label (`history/request-drops-acquires-label`), and `Create` said `ErrExists` of a record that had just been deleted (`history/create-exists-from-stale-wait`).
- **Not chosen:** two claims for one key, which would have to agree on whose cancel ends a lease that both may have been given.
- **Cost:** one more field in the API and the log. If such a request gives up, its recall stands for as long as the acquire waits, so it is `ErrUnknown`.
- **Since replaced** by [a place for each call](../facts-in-the-cell.md#a-second-acquire). `recall_for` stays in the API, which 0.5.0 documents.
- **Tests:** the four cases, `client/places_test.go`, and `TestAWaitingAcquireBecomesARequestInItsOwnPlace` in `internal/core/lease`.
