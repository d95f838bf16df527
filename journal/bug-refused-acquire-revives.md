# A refused acquire brought a deleted record back

- **Found by** an independent model-run test (`cases/history/refused-acquire-revives`).
- **Showed:** 5 of 5 deleted records existed again, blank.
- **Cause:** a delete grants the next waiter a blank record, which its cancel left behind.
- **Fix:** a cancel removes a record that only its acquire made and nobody has written. Also see [refused-acquire-changes-pool](bug-refused-acquire-changes-pool.md).
- **Cost:** a watch sees that as a delete, even of a record without an owner.
- **Test:** `TestCancelledWaitersDoNotBringADeletedRecordBack` in `internal/core/lease`.
