# A recovery served a home that another cell served too

- **Found by** an independent model-run test (`cases/restore/recovery-serves-moved-home-twice`).
- **Showed:** a home moved while one voter and the target's region quorum were down. The old cell was recovered from that voter while the new one was stopped. When that returned, the home had two owners, a fence went back, and a saved write was gone.
- **Cause:** a move was recorded only afterwards, and only if its region could. Without a record the plan merely warned. It also served a survivor's frozen copy while the move's target could not be asked.
- **Fix:** the root notes both ends of a move before the freeze, or else the old cell's region does. A home that no live cell shows is taken to be in the last silent cell that it may have reached.
  Its recovery is then [refused or held](cycle-of-lost-cells-drops-home.md) until that cell is back or recovered.
- **Moves of earlier releases** had no note. So a cell counts as *traced* only if this release founded it, or its region has since recorded its homes while none was moving.
  While an untraced cell has no majority, the recovery of any other keeps its homes in the salvage until that cell is back or recovered (`cases/restore/old-move-is-served-twice`).
  The repeated recovery tells the root where a home has turned up.
- **Rejected:** holding every home while any other cell might return, which would stall the commonest disaster, the loss of many cells at once. Having the returning cell give the home up would lose its writes.
- **Cost:** one more commit to the root for each move, and two entries in its map for each home that has moved. A move takes 4 s longer without the root, and is refused if the region's quorum is down as well. Not measured in a large fleet.
  Each region commits once more after the upgrade. Cells that were lost together before that must all be recovered before any of their homes is served.
- **Left:** a move that was under way during the upgrade, whose target's region quorum is lost within seconds of its end, and a note that only a region took and that was lost with it before gossip spread it. The plan still warns.
- **Test:** `TestARecoveryServesNoHomeThatASilentCellMayServe`, `TestAnEarlierReleaseMayHaveMovedAnyHomeToASilentCell`, and for what is left `TestAMoveThatEveryMapHasLostIsStillServedTwice`.

**Since 0.6.0** [one rule](../retiring-cells.md) replaces this fix and its tables of tests.
