# A late cancel leaves a record in its caller's pool

- **Found by** an independent model-run test.
- **Shows:** a record waits in one pool. A controller of another is granted it, never hears, and expires. A waiter gets it, the cancel arrives, and the waiter ends. The record then waits in the failed caller's pool, so its own standbys never inherit it.
- **Cause:** a record remembers only what it was before its last acquire. Once another has it, the cancel can strike the failback, but the earlier pool is forgotten.
- **Fix:** a record keeps [every grant that has not been accepted](../provisional-grants.md), from format 8.
- **Tests:** `TestALateCancelFindsItsPoolBeneathLaterGrants`, and the case `history/late-cancel-leaves-callers-pool`.
