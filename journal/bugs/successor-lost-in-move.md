# A move lost a record's successor

- **Found by** an independent model-run test (`cases/moves/successor-lost-in-move`).
- **Showed:** 11 of 15 handoffs of bundles left them unowned.
- **Cause:** a move carried the successor's ID, but neither attached nor told it.
- **Fix:** a freeze tells successors too, and the last page lists them and the owners that are draining. A drain or its undoing that has reached the new cell's attachment overrules that.
- **Cost:** a pass over the home's records for the last page.
- **Test:** `TestAMoveCarriesADrainAndItsSuccessor` and `TestAMoveRevivesNoDrainThatWasUndone` in `internal/core/lease`.
