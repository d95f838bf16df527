# A site that was retired, and revived, was retired again

- **Found by** the developers, by reading, and then shown on real processes.
- **Showed:** `admin retire-site` and `apply --revive` both exited 0. A poll that had been held up on its way then retired the site again. A command that was still running likewise reversed a `drain --undo`.
- **Cause:** each poll asked for the retirement anew. So did those of `retire-region`.
- **Fix:** as for [a site's drain](done-site-drain-applies-again.md): polls only watch. One that finds the site back in service ends the command with exit code 5.
- **Cost:** none. A program of an earlier release still polls the old way.
- **Test:** `TestALateAttemptOfADrainOrARetirementReversesNothing` in `internal/control/admin`.
- An independent model-run test showed it too, at the same time: `cases/restore/done-retirement-applies-again`.
