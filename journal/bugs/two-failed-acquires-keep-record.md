# Two failed acquires of one record left the session its owner

- **Found by** an independent model-run test.
- **Showed:** two Python threads wait for one record, and the sidecar pauses as the grant comes. Both calls fail, yet the lease stays held: 387 of 589 such records in one run, and about as many in two more.
- **Cause:** the sidecar counted the calls that a lease had answered, and gave it back only if that was one. A withdrawn call still counted.
- **Fix:** it keeps the calls that are not withdrawn, and gives the lease back with the last.
- **Cost:** 8 bytes for each acquire of a held lease, up to as many as a connection may run at once. Beyond that the lease is kept.
- **Tests:** `TestProtocol/withdraw-twice`, and the case `sidecar/two-failed-acquires-keep-record`, which now keeps 0 of 459.

This fix [uncovered another bug](failed-acquire-ends-anothers-lease.md).
