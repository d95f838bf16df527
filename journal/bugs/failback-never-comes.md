# Nothing failed back to a controller without a capacity

- **Found by** an independent model-run test (`cases/failover/failback-never-comes`).
- **Showed:** its record had not returned in 45 s.
- **Cause:** such a session was not reported to the surveyor, had no plan, and attached nowhere.
- **Fix:** it is reported, and its plan has [the cells that owe it records](failback-misses-cells.md).
- **Cost:** its node reports every 2 s, and its region surveys the cells even if it has no standby.
- **Test:** `TestARecordFailsBackToAControllerWithoutCapacity` in `internal/node/gateway`.
