# A standby lost capacity for good after a move

- **Found by** an independent model-run test (`cases/history/move-leaks-standby-capacity`).
- **Showed:** with no fault. A standby inherited a record, its home moved, and it was deleted within a second. A dead owner's record then stayed unowned beside that standby, which held nothing.
- **Cause:** a node learns how much a session has inherited in a cell only when it changes its offer there. The record came and went between two plans, so no offer changed, and the old count tied up the capacity.
- **Fix:** while the node's count is above the plan's, it repeats the offer once a second.
- **Cost:** one operation a second for such a session and cell, until the next plan or the answer agrees.
- **Test:** `TestAStandbyRegainsTheRoomOfARecordThatGoesJustAfterAMove` in `internal/node/gateway`, and the case.
