# Another pool took a bundle while it was being released

- **Found by** an independent model-run test: `cases/clients/other-pool-takes-requested-bundle`.
- **Showed:** an owner answered a request by releasing its bundle record by record. A request of another pool for a released record was queued and got the whole bundle, and the first request waited on.
- **Cause:** the cell compared pools only for a record that was held, and a released one that waits for its bundle is not.
- **Fix:** whoever still holds the rest of the bundle counts as such a record's owner, both for refusing a request and for its place in the queue (`holder`).
- **Cost:** it needs the log format of 0.5.0.
- **Test:** `TestARequestOfAnotherPoolIsRefusedWhileABundleIsBeingReleased`.
