# A refused move hid a lost home from its cell's recovery

- **Found by** an independent model-run test (`cases/restore/refused-move-hides-lost-home`).
- **Showed:** a move to B was refused, and A then lost every replica while B was down. A's plan did not name the home. Once B was back, status asked for a repeat of the recovery, which changed nothing.
- **Cause:** the move's note gave the home to B, and a recovery knew only the homes of its salvage.
- **Fix:** the plan names the home and the cure, the retirement [records the doubt](called-off-move-served-twice.md), and a repeat closes the home once the other cell is back without it.
  Withdrawing the note would not do, since its writer can crash. Nor would listing the home as lost: a cell that returns with a frozen copy would no longer serve it.
- **Cost:** none. The first run still exits 0, and only its plan names the home.
- **Test:** `TestAMoveBetweenSilentCellsMayHaveEndedEitherWay` in `internal/control/backup`, and the case.

**Since 0.6.0** [one rule](../retiring-cells.md) replaces this fix and its tables of tests.
