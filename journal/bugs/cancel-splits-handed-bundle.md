# A late cancel split a handed bundle between two pools

- **Found by** an independent model-run test: `cases/clients/cancel-splits-handed-bundle`.
- **Shows:** a bundle is handed to a controller of another pool, just as that gives up its wait for one of the records. That record went to the old pool's standby, and the rest to the new pool's.
- **Cause:** a cancel puts back the pool that its acquire overwrote, but only in the record that answered the acquire. Records of different pools are different lots.
- **Fix:** if part of a lot comes with no acquire, the lot does not owe its pool to one, and a cancel leaves that alone (`keepPool`). This is settled at the grant, so it also holds if the records are given back or expire first.
  A controller that had queued for each record could split the bundle in the same way, by giving up one wait. All now get the old pool back, or all keep the new one if any has been written (`sharePool`).
- **Not covered** at first: that second way, if [the record's lease has ended before its cancel arrives](late-cancel-splits-ended-bundle.md).
- **Cost:** it needs the log format of 0.5.0.
- **Tests:** `TestACancelLeavesAHandedBundleInOnePool` and `TestACancelOfOneOfSeveralAcquiresLeavesTheirBundleInOnePool`.
