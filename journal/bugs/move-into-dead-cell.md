# A home froze for a target that was already dead

- **Found by** an independent model-run test (`cases/moves/move-into-dead-cell`).
- **Showed:** the target lost its majority 1.5 s after `move-home`; the home froze 2.4 s later, and took no write for the remaining 38 s.
- **Cause:** the target was checked before up to 15 s of preparation, and not again.
- **Fix:** it is checked again just before the freeze.
- **Not taken:** thawing without the target's word, which could leave two cells serving the home. A target that dies after the last check still holds the home until it returns.
- **Cost:** one more round trip before a move.
- **Test:** `TestNoHomeFreezesForATargetThatDiesWhileTheMoveIsPrepared` in `internal/control/steward`.
