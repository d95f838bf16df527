# A request waited for good once its record was handed to another pool

- **Found by** the developers, by reading.
- **Showed:** B requests a record, and its recalled owner hands it to a controller of another pool. B's `Request` waited until its context ended, and Python's has no limit. A request that came a moment later got `ErrHeld`.
- **Cause:** the cell compared the pools when the request was queued, and never again.
- **Fix:** at every grant the cell tells each queued request that cannot recall the record from its new owner. The notice is a `REVOKED` event with the request's ID.
  Its client cancels and asks again, and so gets `ErrHeld`. The cell leaves the place in the queue to that cancel, which shows that the request had no effect, and lets an `Acquire` that shares the place keep it.
  A Go `Request` that shares a place ends with `ErrUnknown`, since its recall stands.
- **Cost:** the log format of 0.5.0. A program that uses the API directly and ignores the event waits as before.
- **Tests:** `TestARequestEndsWhenItsRecordIsHandedToAnotherPool`, `TestAnAcquireKeepsThePlaceThatARequestForAnotherPoolsRecordHasUsed`, and Python's `test_a_request_ends_when_its_record_is_handed_to_another_pool`.
