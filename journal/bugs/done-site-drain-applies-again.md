# A site's drain that was done, and undone, applied again

- **Found by** an independent model-run test (`cases/restore/done-site-drain-applies-again`).
- **Showed:** `admin drain` and its `--undo` both exited 0. A poll that had been held up for 21 s then drained the site again, and its controller lost its record.
- **Cause:** that of [a controller's drain](done-drain-applies-again.md), whose fix missed this command: each poll was a new request to the region's map, and to the cells.
- **Fix:** only the command's first request asks for the drain, and it is sent once. The polls after it say `watch`, and change nothing. The call to the cells is numbered, like a controller's drain.
- **An earlier fix** numbered the polls, and kept their highest attempts in the site's entry. That wrote the cells' logic a second time, and could not serve [a retirement](done-retirement-applies-again.md), which removes the entry.
- **Cost:** none.
- **Test:** `TestALateAttemptOfADrainOrARetirementReversesNothing` in `internal/control/admin`, and the case.
