# A record that was handed into a recalled bundle stayed behind

**Open.**

- **Found by** an independent model-run test (`cases/moves/handed-record-misses-recall`).
- **Showed:** while an owner finished its work on a requested bundle, it was handed a record with the same label, which `Mates` listed with the rest. The requester got the bundle without it. One that the owner created went along.
- **Breaks:** a record that joins a recalled bundle is recalled with it.
- **Cause:** `grantLabelled` in `core/lease/cancel.go` calls `joinRecall` only for a grant that answers an acquire. By reading, an inherited record stays behind too.
- **Suggested fix:** call `joinRecall` in `arrived`, once a pushed lot is whole.
