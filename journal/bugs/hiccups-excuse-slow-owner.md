# One controller's pauses kept a slow owner in place

- **Found by** an independent model-run test (`cases/failover/hiccups-excuse-slow-owner`).
- **Showed:** an owner stayed in doubt, and a healthy waiter had nothing after 45 s. 0.4.0 took 9.5 s.
- **Cause:** an unrelated controller paused for 0.6 s every 4.6 s. That made lateness common, which was an excuse without a limit.
- **Fix and cost:** see [the bounds on excuses](cut-owners-excuse-each-other.md). The case takes 11.3 s.
- **Test:** `TestLatenessCostsNoLeaseWhileNobodyDoesBetter` in `internal/core/liveness`.
