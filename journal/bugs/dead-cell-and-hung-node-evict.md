# A dead cell and a hung node cost leases in a healthy cell

**Found by** an independent model-run test (`cases/moves/dead-cell-and-hung-node-evict`). It is a race, which showed in 3 of its 5 runs and 1 of the developers' 4.

**Showed:** owners had a write pending in a cell without a majority. Their node paused, and then hung. They lost their leases in a healthy cell after 3.7 s.

**Cause:** a node said only that some cell was blocked. The session's renewals through a neighbour then counted as cut in every cell, and for 2.5 s after its move as slow in every cell. Together that outlasted what unproven renewals keep alive.

**Fix:** the node names the blocked cells, the session repeats them, and the renewer counts the way against those alone, as it does for its own node's ways. A stall, or a node that has been silent for 5 s, still counts against all.

**Cost:** a few bytes in renewals while a cell is blocked. A client that has not been rebuilt names no cells, and fares as before. Python is nobody's guest.

**Tests:** `TestOneBlockedCellCountsAgainstNoOtherWhileTheSessionMoves`, `TestASessionsWayMayHoldForOnlySomeCells`.
