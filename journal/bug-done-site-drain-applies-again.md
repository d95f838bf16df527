# A site's drain that was done, and undone, applied again

- **Found by** an independent model-run test (`cases/restore/done-site-drain-applies-again`).
- **Showed:** `admin drain` and its `--undo` both exited 0. A poll that had been held up for 21 s then drained the site again, and its controller lost its record.
- **Cause:** that of [a controller's drain](bug-done-drain-applies-again.md), whose fix missed this command: each poll was a new request to the region's map, and to the cells.
- **Fix:** the command numbers both of its calls. The site's entry keeps a call's highest attempt, and a lower one is refused. The count rises only after an error, so ordinary polls commit nothing.
- **Cost:** one commit to the region's map after each failed poll, and up to 16 IDs for each site.
- **Left open:** `retire-site` and `retire-region` send no numbers. By reading, a poll that is held up until its subject has been retired and revived would retire it again. That was not tried.
- **Test:** `TestALateAttemptOfASitesDrainReversesNothing` in `internal/control/admin`, and the case.
