# A cancel after an expiry split a bundle between pools

- **Found by** the developers, by reading.
- **Showed:** in the state machine, a controller of another pool was granted a bundle for three acquires, and expired. It cancelled one. That record went to the old pool's standby, and the rest to the new pool's.
- **Cause:** [the rule that keeps a lot in one pool](cancel-splits-handed-bundle.md) ran only if the cancel ended a lease.
- **Fix:** it runs whenever a cancel changes a pool, on whatever moves with the record by then. It needs format 7.
- **Cost:** none.
- **Test:** `TestACancelAfterTheEndOfItsLeaseLeavesTheBundleInOnePool`. It was not shown on processes.
