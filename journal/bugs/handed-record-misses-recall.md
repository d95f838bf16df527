# A record that was handed into a recalled bundle stayed behind

- **Found by** an independent model-run test (`cases/moves/handed-record-misses-recall`).
- **Showed:** while an owner finished its work on a requested bundle, it was handed a record with the same label, which `Mates` listed with the rest. The requester got the bundle without it. One that the owner created went along.
- **Breaks:** a record that joins a recalled bundle is recalled with it.
- **Cause:** `grantLabelled` in `core/lease/cancel.go` calls `joinRecall` only for a grant that answers an acquire. By reading, an inherited record stays behind too.
- **Fix:** every pushed lot joins a recall of its label. It needs format 7.
- **Cost:** none.
- **Test:** `TestARecordThatIsHandedIntoARecalledBundleLeavesWithIt`. A library takes up no grant that comes recalled, so the case's set-up now asks the cell whether the record came in time. Its verdict is unchanged.
