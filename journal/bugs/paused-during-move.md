# A controller that was paused in a move never saw it end

- **Found by** an independent model-run test (`cases/moves/paused-during-move`).
- **Showed:** 6 to 9 of 12 had leases in doubt for good.
- **Cause:** the library dropped the page that ended the move, because its attachment had ended.
- **Fix:** that event ends the move whatever its attachment.
- **Cost:** none.
- **Test:** `TestAMoveEndsThoughItsNewAttachmentHas` in `client`.
