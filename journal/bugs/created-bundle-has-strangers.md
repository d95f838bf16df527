# CreateBundle returned another record's lease among its own

- **Found by** an independent model-run test (`cases/history/created-bundle-has-strangers`).
- **Showed:** with no fault. A record with the same label was handed to the session at that moment, and was second of three leases for two keys. A write by position overwrote it.
- **Cause:** the call returned all that had come in one piece with its first lease.
- **Fix:** it returns the leases of its own keys, in their order. If one has ended before it came, the call is unknown and the rest pass to the pool.
- **Cost:** none.
- **Test:** `TestACreatedBundleHasJustTheLeasesThatWereAskedFor`, which failed without the fix, and the case.
