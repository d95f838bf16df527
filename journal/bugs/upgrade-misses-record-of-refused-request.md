# A successor missed a record whose request had given up

- **Found by** an independent model-run test: `cases/clients/upgrade-misses-record-of-refused-request` and `drain-misses-record-of-refused-request`.
- **Showed:** the record was still recalled when its owner closed, or called `DrainTo` and released it. It went to the pool, and not to the successor.
- **Cause:** a close and a drain pass over recalled records, as bound for somewhere else. This one was bound for its owner.
- **Fix:** a close leaves such a record to the successor, and so does the release of a draining owner that does not want it back. A request that still waits comes first.
- **Cost:** it needs the log format of 0.5.0.
- **Test:** `TestASuccessorGetsWhatWasRecalledForARequestThatGaveUp` and `TestADrainsSuccessorGetsWhatWasRecalledForARequestThatGaveUp`.
