# A pool with just enough room left a bundle without an heir

- **Found by** the developers, by reading.
- **Showed:** an owner with bundles of 3, 3, 2, 2 and 2 records died. Two standbys with room for 6 got 3 and 2 each, and the last bundle nobody (`cases/moves/full-pool-strands-bundle`).
- **Cause:** a deal gave each lot to the least filled heir, the largest first.
- **Fixed in part:** where that order could strand a bundle, the deal first searches for a packing that holds them all, for a bounded number of steps *(format 7)*.
  Of 300 random pools that fit exactly, with two to six heirs in one cell, 179 stranded a bundle before and none does now.
- **Left:** a deal sees only its own records, and the room that its cell has been offered. The case passed two runs of three, presumably since a standby may keep one of its six places in an idle cell. It is listed as expected to fail.
  Nor can a deal know of a later failover, or of another cell's.
- **Not built:** a cell could keep its lots waiting until the surveyors had packed all cells' together, which takes seconds that [a full pool does not have](full-pool-divides-too-slowly.md).
  Or bundles could be taken from healthy heirs and dealt again. Room to spare avoids all of it: for each standby, one record less than the largest bundle has.
- **Cost:** a deal lists its bundles twice. One that is short of room fills its nearest heirs first, and not evenly.
- **Tests:** `TestAPoolWithJustEnoughRoomTakesEveryBundle` and `TestRandomBundlesFillTheirHeirsExactly`, which fail without the fix.
  `TestTwoFailoversStillLeaveABundleWithoutAnHeirInAPoolWithJustEnoughRoom` and the case show what is left.
