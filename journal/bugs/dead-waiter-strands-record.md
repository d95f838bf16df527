# A dead waiter took a record out of its pool for good

- **Found by** an independent model-run test (`cases/heirs/dead-waiter-strands-record`).
- **Showed:** a site died with an owner of the pool `radios` and a waiter of the pool `tools`, whose session ended later. After 40 s the record had no owner and was in `tools`, beside a healthy standby of `radios`.
- **Cause:** the cell granted the record to the waiter, which it could not yet know to be dead, and a grant overwrites the pool. Only a living client could put that back. A handoff, a request and a drain to a dead controller did the same.
- **Fix:** a pushed grant that takes a record out of its pool, or changes its label or origin, is *unheard*, and the record keeps what it overwrote. The owner's node reports the grant as heard when it sends it to a controller that has renewed in the last 0.4 s, or else at the next renewal.
  A write, a release and an orderly close count too, and each new node of the session repeats the report. If the session ends first, or the lease is revoked by force, the cell puts everything back. It needs format 7.
- **Considered:** putting back every unwritten grant would misplace the records of owners that never write, as under `hold`. Taking a later touch as the sign of life leaves 3 to 6 s in which a living owner's death would count as unheard.
- **What cannot be known:** a site that dies while the report is on its way counts as having died just before the grant. A controller on another machine that dies up to 0.4 s before the grant counts as having died just after it.
- **Cost:** one small operation for each page of such grants. Failovers within a pool have none.
- **Tests:** `TestAGrantThatWasNeverHeardOfLeavesNoTrace`, `TestARecordPassesTwoDeadWaitersUnchanged`, `TestAnUnheardBundleStaysInOnePoolThroughACancel`. `TestAGrantThatWasHeardOfOrUsedIsFinal` and `TestOnlyADeliveredGrantChangesARecordsPool` guard the other side.
  The expiry in `TestACancelLeavesAHandedBundleInOnePool` now follows a report, and the simulator's controllers send one.
