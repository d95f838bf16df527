# `TryAcquire` said "held" of a deleted record

- **Found by** an independent model-run test (`cases/history/deleted-record-is-held`), and by `wide/checked-disks`.
- **Showed:** one thread queued for a record, its owner deleted it, and another thread's try was told `Held`, for 3 of 3 records.
- **Cause:** the library answered from its own place in the queue, of whose end it had yet to hear.
- **Fix:** it reads the record first, as `Create` already did. That costs such a try one round trip.
- **Test:** `TestATryBehindAWaitIsNotToldThatADeletedRecordIsHeld`, and the case.
