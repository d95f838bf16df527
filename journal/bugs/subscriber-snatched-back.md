# Failback took a record that its heir had since requested

- **Found by** an independent model-run test.
- **Showed:** in the subscribers example, a subscriber attached at the site that had inherited its session. Two seconds after the first site's restart the session was back there.
- **Cause:** `Request` returned the inherited lease without telling the cell.
- **Fix:** the library then sends an acquire with `keep_fence` until the cell has it, which makes the heir the bundle's origin. `Request` does not wait for that, so a failback that is already on its way still happens.
- **Cost:** one log entry for the first request of a pushed lease.
- **Test:** `TestAnHeirThatKeepsALeaseEndsItsBundlesFailback` in `internal/core/lease`, and `TestARequestForAnInheritedLeaseTellsTheCellOnce` in `client`.
