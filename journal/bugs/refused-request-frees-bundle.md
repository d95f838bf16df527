# A refused request left a bundle without an owner or a pool

- **Found by** an independent model-run test (`cases/clients/refused-request-frees-bundle`).
- **Showed:** an owner answered a recall with `Release`, just after the request had given up. 9 of 9 records stayed free, beside a standby with room.
- **Cause:** the cell [frees a record](released-record-comes-back.md) that is plainly released when nobody asks for it any more, and Go's `Release` was always plain.
- **Fix:** the release of a lease that is known to be recalled goes to the pool, as Python's does, with `no_return`.
- **Cost:** an owner that was done with the record anyway passes it to an heir, as it would under any other recall.
- **Tests:** the case, and `TestTheReleaseOfARecalledLeaseKeepsItsRecordInThePool` in `client`, which failed without the fix.
