# A revoked record returned to its owner, though a standby had room in other cells

- **Found by** the developers (`cases/moves/revoked-bundle-misses-room-elsewhere`).
- **Showed:** a standby's room for ten records was divided among the cells. A revoked bundle of ten went straight back to its owner, which was an heir too.
- **Cause:** surveyors move room only for records that wait, and the deal never let this one wait.
- **Fix:** it waits for up to 10 s, if another standby that is attached to the cell has the capacity *(format 7)*. In the case that one has it after about 5 s.
- **Cost:** if that standby is full with other cells' records, the revoked one has no owner for those 10 s.
- **Left:** the time counts from when the cell last had no record waiting. Beside others that have long had no heir, a revoked one returns at once.
- **Tests:** the case, and `TestARevokedRecordWaitsAWhileForRoomThatAStandbyHasElsewhere`.
