# A drained controller inherited once its session had expired

- **Found by** an independent model-run test (`cases/failover/drain-forgotten`).
- **Showed:** a drained standby was paused for 4 s, and then inherited a record, although nobody had undone the drain.
- **Cause:** a drain was a flag of the attachments that it found, and ended with them.
- **Fix:** a cell saves drains by name or site, and the undoings that make exceptions of them, and each new attachment takes the last that matches. To save session IDs would have missed a controller that restarts, or was not attached.
- **Left:** a cell that is founded after the drain knows of it only through the sessions that move there with a home (`TestACellThatIsFoundedAfterADrainDoesNotKnowIt`). Repeat the drain after adding cells. A cure would keep drains in the root's map.
- **Cost:** a restart no longer ends a drain. The audit relied on that, and now undoes its drains too. A cell keeps at most 4,096, and refuses more.
- **Test:** `TestADrainByNameOutlastsItsSessions` and `TestSavedDrainsSayOfANewSessionWhatBecameOfAnOldOne` in `internal/core/lease`, and the case.
