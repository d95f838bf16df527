# A controller's own acquire stopped its failback

- **Found by** an independent model-run test (`cases/upkeep/own-acquire-stops-failback`).
- **Showed:** a controller with `Failback` returned and called `Acquire` for its records. None of five came back in 30 s, and the calls never returned.
- **Cause:** failback gives way to waiters, and counted the controller's own place as a rival's. A plain waiter recalls nothing, so nothing moved.
- **Fix:** the plan ignores the places of the session to which the record would return. Only the leader's plan changes, so it needs no format.
- **Cost:** none.
- **Test:** `TestAControllersOwnAcquireDoesNotStopItsFailback`.
