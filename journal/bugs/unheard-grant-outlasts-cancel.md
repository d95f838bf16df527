# A failed acquire made its caller the owner

- **Found by** an independent model-run test (`cases/moves/unheard-grant-outlasts-cancel`).
- **Showed:** a standby queued, with a label, for a record that had another label and no pool. It hung, was handed the record, and expired. Its `Acquire` failed, and it then inherited the record and wrote it. On 0.6.0 it did not.
- **Breaks:** after a failed acquire the caller never becomes the owner, and the record gets back its pool.
- **Cause:** `putBack` in `core/lease/unheard.go` leaves a record that had no pool in that of the unheard owner. It also commits the grant and forgets its acquire, so the cancel finds nothing to undo.
- **Fix:** an acquire can be cancelled for as long as its pool has not been put back.
- **Cost:** none.
- **Test:** `TestACancelFreesARecordThatAnUnheardGrantPutInAPool`.
