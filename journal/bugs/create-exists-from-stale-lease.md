# A create said that a deleted record existed

- **Found by** an independent model-run test (`cases/history/create-exists-from-stale-lease`).
- **Showed:** `ErrExists` after a read had found no record.
- **Cause:** the library answered from a lease that had ended unknown to it.
- **Fix:** it always asks the cell. Even a lease that is not in doubt may have been ended by force.
- **Cost:** a round trip for a create of a record that the session holds.
- **Test:** `TestOnlyTheCellSaysThatARecordExists` in `client`.
