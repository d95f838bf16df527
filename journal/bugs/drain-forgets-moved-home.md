# A drain did not follow a home

- **Found by** an independent model-run test (`cases/moves/drain-forgets-moved-home`).
- **Showed:** the controller still held 10 of 10 records 20 s after a standby had room.
- **Cause:** draining belonged to the attachment.
- **Fix:** see [successor-lost-in-move](successor-lost-in-move.md).
- **Cost:** to undo a drain waits for a move of the controller's records.
- **Test:** `TestAMoveCarriesADrainAndItsSuccessor` in `internal/core/lease`.
