# A home whose move was called off was served twice

- **Found by** an independent model-run test (`cases/restore/called-off-move-served-twice`).
- **Showed:** a move from A to B was called off while one voter of A was down. B was later recovered with only that voter of A in sight, and served the home from its frozen copy. A returned: two owners believed, and a write that A had acknowledged was gone.
- **Cause:** a survivor's frozen copy was taken for proof that its cell had not thawed. The doubt was worked out afresh at each step, and the retirement itself erased it. An older survivor that vanished after the plan had the same effect.
- **Fix:** the retirement records each other cell without a majority that may have a home (`RetiredCell.doubts`). The home is held until that cell answers or is retired, and the plan says so. A map that shows the arrival leaves no doubt.
- **Cost:** such a home waits for the other cell even if the move did finish.
- **Test:** `TestAMoveBetweenSilentCellsMayHaveEndedEitherWay` in `internal/control/backup`, and the case.

**Since 0.6.0** [one rule](../retiring-cells.md) replaces this fix and its tables of tests.
