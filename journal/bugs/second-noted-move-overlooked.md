# A recovery overlooked the second of two moves with one epoch

- **Found by** an independent model-run test, by reading. It was not shown on the programs.
- **Showed:** in a test of the recovery's rules. A move to B is refused before its freeze, the next goes to C, and all three cells fall silent. Only B was held in doubt, so C could have served the home beside a recovered copy.
- **Cause:** both notes have one epoch, and only a higher epoch was followed.
- **Fix:** every silent cell that is noted under the home's latest epoch is in doubt.
- **Cost:** such a home waits for both cells.
- **Test:** `TestEveryCellThatAMoveWasNotedForIsInDoubt` in `internal/control/backup`.

**Since 0.6.0** [one rule](../retiring-cells.md) replaces this fix and its tables of tests.
