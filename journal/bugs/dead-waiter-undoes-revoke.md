# A dead waiter undoes a revoke

**Open.**

- **Found by** an independent model-run test.
- **Shows:** eight revoked records pass to a dead waiter. When that expires, their old owner inherits all of them, though another standby has room. Release 0.6.0 does the same.
- **Cause:** `startLease` in `core/lease` forgets from whom a record was taken, and `putBack` does not restore that.
- **Test:** `cases/moves/dead-waiter-undoes-revoke`.
