# A dead cell kept an owner at its blocked node

- **Found by** an independent model-run test (`failover/dead-cell-delays-escape`), in the fix for [a narrow standby](narrow-standby-stays-at-blocked-node.md).
- **Showed:** an owner's node lost TCP as a far cell, where it only stood by, lost its majority. It was evicted after 7 s, in 5 of 5 runs.
- **Cause:** the session tried the blocked cell with the lowest number at every neighbour, before the next cell.
- **Fix:** cells where it holds or awaits a record go first.
- **Cost:** none.
- **Tests:** the case, and `TestADeadCellDoesNotDelayTheEscapeOfALeaseInAnother`, which failed without the fix.

## With records in the dead cell too

- **Found by** the developers (`failover/records-in-dead-cell-delay-escape`).
- **Showed:** the owner lost its lease in the living cell after 7.0 s.
- **Causes:** one loop tried all blocked cells in turn, and a dead one used up its tries and lengthened its pause to 8 s. The check that a neighbour is no worse took 3 s if its key was in the dead cell.
- **Fix:** a cell without a majority confirms no renewals, while one that the node misses over TCP alone does. Silent cells have a loop of their own, and the key comes from another cell if there is one.
- **Cost:** up to twice the reads while cells of both kinds are blocked.
- **Tests:** the case, where the owner now writes again after 5.7 s, and `TestRecordsInADeadCellDoNotDelayTheEscapeOfALeaseInAnother`, which failed without the fix.
