# Another pool's waiter passed a request for a bundle

- **Found by** an independent model-run test: `cases/clients/waiter-for-bundle-passes-request`.
- **Showed:** an heir and then a request waited for the second record of a bundle, and a controller of another pool for all. That one got the bundle, and the request waited on.
- **Cause:** a request went before other pools only in its own record's queue, and a bundle goes to the first fit waiter in the order of its keys.
- **Fix:** while a bundle's own pool requests any of it, the waiters of other pools stand back in all its queues.
- **Cost:** it needs the log format of 0.5.0.
- **Test:** `TestAWaiterOfAnotherPoolDoesNotTakeARequestedBundle`.
