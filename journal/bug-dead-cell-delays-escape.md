# A dead cell kept an owner at its blocked node

- **Found by** an independent model-run test (`failover/dead-cell-delays-escape`), in the fix for [a narrow standby](bug-narrow-standby-stays-at-blocked-node.md).
- **Showed:** an owner's node lost TCP as a far cell, where it only stood by, lost its majority. It was evicted after 7 s, in 5 of 5 runs.
- **Cause:** the session tried the blocked cell with the lowest number at every neighbour, before the next cell.
- **Fix:** cells where it holds or awaits a record go first.
- **Cost:** none. **Left:** an owner with records in the dead cell too can still try that first.
- **Tests:** the case, and `TestADeadCellDoesNotDelayTheEscapeOfALeaseInAnother`, which failed without the fix.
