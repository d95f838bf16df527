# A successful placement cost a sidecar's session all its leases

- **Found by** an independent model-run test (`cases/placing/overtaken-attempt-ends-sidecar-session`). No release had it.
- **Showed:** a Python scheduler placed a job on a near host while its attempt at a far home was sweeping a full quota. It then lost every lease, in 8 of 10 placements.
- **Cause:** the overtaken attempt outlasted the call and began another acquire, which gives its receipt before it looks at its context. The sidecar sent `asking` for a call that it had answered.
  The Python and Java libraries end the link at a message that they cannot place.
- **Fix:** the sidecar ends a call's context before it answers, and sends a receipt only while that context lasts, under the lock that the answer passes. An acquire whose context has ended sends no request, so none lacks a receipt.
  A look at the context in the Go library would have left a race.
- **Left as it is:** attempts that run side by side replace each other's receipt until they are cancelled. A receipt keeps a record from a pool, a successor or failback, and a session that is reserving has no pool and no successor.
  If its sidecar dies, such a reservation ends with the session, like its others.
- **Cost:** one more lock for each receipt.
- **Tests:** `TestNoReceiptFollowsItsCallsAnswer`, and the case.
