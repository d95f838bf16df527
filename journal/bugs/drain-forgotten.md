# A drained controller inherited once its session had expired

- **Found by** an independent model-run test (`cases/failover/drain-forgotten`).
- **Showed:** a drained standby was paused for 4 s, and then inherited a record, although nobody had undone the drain.
- **Cause:** a drain was a flag of the attachments that it found, and ended with them.
- **Fix:** a cell saves drains by name or site, and the undoings that make exceptions of them, and each new attachment takes the last that matches. To save session IDs would have missed a controller that restarts, or was not attached.
- **The rest of it:** a cell that was founded later knew of no drain (`cases/moves/drain-misses-later-cell`). Its parent now copies them from another cell before it enters service, and a drain is not done while a cell is being founded. To keep drains in the root's map would have made them need the root.
  If no other cell answers for 3 s the new one begins with none, and the log says so, since a recovery may need it.
- **Cost:** a drain by name reads the directories twice, and ends as unknown while a founding is stuck. Also, a restart no longer ends a drain. The audit relied on that, and now undoes its drains too. A cell keeps at most 4,096, and refuses more.
- **Test:** `TestADrainByNameOutlastsItsSessions` and `TestSavedDrainsSayOfANewSessionWhatBecameOfAnOldOne` and `TestANewCellTakesOverDrainsUnlessItHasHadALaterWord` in `internal/core/lease`, `TestADrainByNameWaitsForACellThatIsBeingFounded` in `internal/node/gateway`, and the cases.
