# A home stayed frozen for a retired cell

Found by an independent model-run test, `cases/restore/home-frozen-for-retired-cell`.

**Showed.** The target of a move was recovered while the old cell was down. When that returned, nothing could end the move.

**Cause.** Only the recovery ended such moves, and only in cells that answered it.

**Fix.** The old cell's leader ends it. It asks every cell, and drops its copy once another serves the home. If no cell, map or salvage knows of a later one, it serves its own again. A plain thaw would not do, since the target may have granted the records: the leases end, and fences rise above the recovery's floor.

**Cost.** The home waits until every other cell answers.

**Test.** `TestAHomeThatWasMovingToARetiredCellIsServedAgain`.

**The case's set-up.** It ruined the target 0.6 s into the move, and stopped working once a move [looked at its target again](move-into-dead-cell.md) before the freeze. It now holds back the home's values until the home is frozen, and then ruins the target. The verdict is the same.

**Since 0.6.0** [one rule](../retiring-cells.md) replaces this fix and its tables of tests.
