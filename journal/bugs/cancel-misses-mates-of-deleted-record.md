# A failed request took the rest of its bundle

- **Found by** an independent model-run test (`cases/moves/cancel-misses-mates-of-deleted-record`).
- **Showed:** a controller with failback requested a bundle, hung, and expired with the grant. An heir inherited the bundle and deleted the requested record. The caller woke and was told that its request had failed. The other record then failed back to it, and it wrote.
- **Breaks:** after a failed acquire the caller never becomes the owner, and failback is put back.
- **Cause:** `cancel` in `core/lease/cancel.go` finds what an acquire was granted only through the present label of the record that it names. If that record is gone, it undoes nothing. By reading, the same holds if the record has lost or changed its label, as by a `Release`, and for `CreateBundle`.
- **Fix:** the cell indexes labelled records by the acquire to which they are owed, and a cancel undoes all of those. It needs format 7.
- **Cost:** one index entry for each labelled record.
- **Test:** `TestACancelFindsItsLotWithoutTheRecordThatItNames`.
