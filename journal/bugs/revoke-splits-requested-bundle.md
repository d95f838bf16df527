# A plain revoke split a bundle that had been requested

- **Found by** an independent model-run test: `cases/clients/revoke-splits-requested-bundle`.
- **Shows:** B requests one record of a bundle of three, an heir is queued for another, and an operator revokes the slow owner without force. B got two records and the heir one, for good.
- **Cause:** a revoke lets waiters in. `grantLot`, which answers a request, let in every waiter, where `passLot` makes an exception of one that would take the whole bundle.
- **Fix:** `grantLot` makes the same exception. The heir keeps its place. A waiter that is no heir still gets its record, as the manual says.
- **Cost:** it needs the log format of 0.5.0.
- **Test:** `TestARevokeLeavesARequestedBundleWholeThoughAnHeirWaits`.
