# Two slow regions kept records that nobody could act on

- **Found by** an independent model-run test (`cases/failover/slow-owners-excuse-each-other`).
- **Showed:** with round trips of 1.8 s, two owners stayed in doubt, and a healthy waiter had nothing after 45 s. 0.4.0 took 9.4 s.
- **Cause:** each was the other's excuse, without a limit.
- **Fix and cost:** see [the bounds on excuses](cut-owners-excuse-each-other.md). The case takes 11.7 s.
- **Test:** `TestASlowOwnersTimeRunsFromWhenAnotherIsProven` in `internal/core/liveness`.
