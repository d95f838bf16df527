# Each move gave a full standby its capacity again

- **Found by** an independent model-run test (`cases/moves/capacity-exceeded-by-move`).
- **Showed:** 30 records with a capacity of 10.
- **Cause:** inherited records left the cell, and its share of the capacity stayed.
- **Fix:** the share moves with them, in both cells and in the node's accounts.
- **Cost:** none.
- **Test:** `TestCapacityMovesWithTheRecordsThatFillIt` in `internal/core/lease`.
