# A withdrawn acquire ended the lease that another call returned

- **Found by** an independent model-run test.
- **Showed:** three threads wait for a record or its bundle, and the sidecar pauses. Two give up, and the third is given the lease, which is then recalled and left with no owner: 100 to 219 of 600 in three runs.
  [Another bug](two-failed-acquires-keep-record.md) had mostly hidden it, to 12 of 600.
- **Cause:** the sidecar gave a lease back as soon as the calls that it had answered so far were withdrawn, though another was about to return it. And the library overlooked a mate that had answered a request of its own.
- **Fix:** a withdrawal waits for the running calls that name the record or a mate. A requested bundle stays while a caller has any of it, and goes back with the last withdrawal.
- **Failed attempt:** the wait alone saved all single records, but not 141 of 300 bundles.
- **Cost:** a withdrawal can wait for as long as such a call runs.
- **Tests:** `TestProtocol/withdraw-late` and `withdraw-mates`, and the case `sidecar/failed-acquire-ends-anothers-lease`, which now loses none.
