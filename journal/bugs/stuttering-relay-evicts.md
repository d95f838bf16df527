# A relay that stuttered evicted a healthy neighbour

- **Found by** an independent model-run test (`cases/failover/stuttering-relay-evicts`). 0.4.0 did not have it.
- **Showed:** a node ran for 0.1 s in each 0.55 s, and an owner at its region's other site lost its lease.
- **Cause:** the relay served its beat as it woke, and then read the renewals that had come. By its next beat those were too old to send, so it sent none, and still answered.
  Sites had [stopped going round](overload-outlasts-its-cause.md) a relay whose cells are starved.
- **Fix:** a renewal goes into at least one digest, unless it is 3 s old.
- **Left:** the owner still has short doubts, since it stays with that relay.
- **Cost:** a late relay delays a dead owner's expiry by its own lateness.
- **Test:** `TestALateRelayPassesOnEveryRenewal` in `internal/core/liveness`.
