# An `IfExists` acquire behind its session's own missed a delete

- **Found by** an independent model-run test: `cases/clients/if-exists-behind-own-acquire`.
- **Showed:** the owner deleted the record, and the caller got the blank one that the session's earlier `Acquire` then made.
- **Cause:** [the same as for a request](request-survives-delete.md), which alone was fixed.
- **Fix:** every caller that needs the record to exist reads its version before it waits behind another of its session.
- **Not covered,** by the code: if the record was blank then, or the session has written the new one first, the caller gets the lease, as a later one would.
- **Cost:** a read for each such caller.
- **Test:** `TestAnAcquireIfExistsBehindAnotherOfItsSessionIsToldOfADelete`.
