# A refused request had taken the record from its owner

- **Found by** an independent model-run test of the fix for [refused-acquire-changes-pool](refused-acquire-changes-pool.md).
- **Showed:** a `Request` or an `IfExists` acquire that gave up just as its turn came returned `ErrRefused`. Yet the owner had lost the record, a bundle was split (`refused-acquire-splits-bundle`), or an heir of the caller's pool had written (`refused-acquire-feeds-pool`).
- **Cause:** for a record that had to exist, the libraries took any cancel to have undone everything.
- **Fix:** a cancel that comes late makes the outcome unknown, whatever was asked for. The effects themselves remain, and cannot be undone: the old owner has been told `Released`, an heir may have saved a write, and watchers have seen the grant. The cancel puts back all that nobody has built on: pool, label and failback.
- **Cost:** more acquires end as unknown.
- **Test:** `TestAWaiterIsRefusedOnlyOnceItHasLeftTheQueue` in `client`.
