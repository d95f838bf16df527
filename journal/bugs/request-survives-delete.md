# A request that shared a place in the queue missed a delete

- **Found by** an independent model-run test (`cases/clients/request-survives-delete`) of the fix for [a request behind its own acquire](request-behind-own-acquire.md).
- **Showed:** the owner deleted the record, and `Request` returned the blank one that the session's `Acquire` then made. If that had `IfExists`, it said `ErrUnknown`, not `ErrNotFound`.
- **Cause:** the cell turns away only waiters that need the record to exist, and the shared one did not. And every failure after a shared recall was unknown.
- **Fix:** such a request reads the version first, and fails with `ErrNotFound` if a written record comes at version 0. A record that is gone leaves nothing of the recall, so that error stands.
- **Cost:** a read for each request that shares a place. If the record was blank then, or the session has written the new one first, the request gets the lease, as a later one would.
- **Tests:** the case, and `TestARequestThatSharesAPlaceIsToldOfADelete` in `client`, which failed without the fix.
