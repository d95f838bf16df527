# An arrival that never committed passed for a finished move

- **Found by** an independent model-run test (`cases/restore/uncommitted-arrival-served-twice`, `salvage-takes-uncommitted-arrival` and `uncommitted-arrival-hides-last-copy`).
- **Showed:** the last page of a move from A to B reached only B's leader, which crashed. The move was called off, and A took writes. Later that leader was B's only survivor.
  With A cut off, B's recovery served the home: two owners believed, and A's writes were lost. With A in sight, about half of all salvages took B's stale copy. With a survivor of A, a recovery could drop its copy.
- **Cause:** a survivor is read to the end of its log, so B showed the home as served. A thaw keeps the move's epoch, so A's claim and B's were equal, and the order of a map decided.
  [The earlier fix](called-off-move-served-twice.md) doubted only a target that showed no copy.
- **Fix:** a survivor's arrival is proven only by a map, or by the old cell's having let the home go. Under one epoch, a cell that answers outranks a survivor, and that outranks an unproven arrival.
  If the old cell cannot be asked, the home is held, and the old cell's recovery waits for the new one's.
  The first version still let B's recovery supersede an unfinished one of A, so a retirement now records which of its copies were surely served.
- **Cost:** a move that did finish, but that no map recorded before both cells fell silent, holds its home until the old cell is back or recovered.
- **Test:** `TestASurvivorMayShowAnArrivalThatNeverCommitted` and `TestAnUnprovenArrivalDoesNotSupersedeTheSalvageOfAThaw` in `internal/control/backup`, and the cases.

**Since 0.6.0** [one rule](../retiring-cells.md) replaces this fix and its tables of tests.
