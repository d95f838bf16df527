# A controller that kept crashing kept a record that it had been handed

- **Found by** two independent model-run tests (`cases/failover/crash-loop-keeps-handed-record`, `cases/history/restarted-owner-jumps-queue`).
- **Showed:** a healthy controller in the queue had nothing after 45 s. 0.4.0 took 10 s.
- **Cause:** [an earlier fix](handoff-goes-to-dead-predecessor.md) sent a handed, unwritten record on to any later session of the owner's name, alive or not, before the queue, and again at each expiry.
- **Fix:** it goes on only to a namesake that the leader hears, only if nobody is queued, and only once.
- **Cost:** a handoff to a session that is already dead goes to the record's queue, if it has one.
- **Test:** `TestNamesakesDoNotKeepAHandedRecordFromOthers` in `internal/core/lease`, and the case.
