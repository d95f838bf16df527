# A held home could be served from its salvage while its own cell moved it

- **Found by** an independent model-run test, by reading. It was not shown on the programs.
- **Showed:** in a test of the recovery's rules. A home waits in a salvage for its cell, which returns and moves it. The new cell is asked before the home comes, and the old one after it has gone. The home was then owed to the salvage.
- **Cause:** word of a later move held a home back only if it led to a cell without a majority.
- **Fix:** a home that a live cell has just let go is held too, until its new cell shows it.
- **Cost:** none.
- **Test:** `TestAHeldHomeIsNotServedWhileItsOwnCellMovesIt` in `internal/control/backup`.

**Since 0.6.0** [one rule](../retiring-cells.md) replaces this fix and its tables of tests.
