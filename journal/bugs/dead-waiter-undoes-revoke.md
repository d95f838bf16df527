# A dead waiter undoes a revoke

- **Found by** an independent model-run test.
- **Shows:** eight revoked records pass to a dead waiter. When that expires, their old owner inherits all of them, though another standby has room. Release 0.6.0 does the same.
- **Cause:** `startLease` in `core/lease` forgets from whom a record was taken, and `putBack` does not restore that.
- **Fix:** a revoked record's grant to a waiter counts as unheard, and remembers the revoke *(format 7)*.
- **Left:** a dead heir, which has not queued, still forgets it.
- **Cost:** one more log entry after such a grant.
- **Test:** `cases/moves/dead-waiter-undoes-revoke`.
