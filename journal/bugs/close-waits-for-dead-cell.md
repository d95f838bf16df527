# Close kept healthy records from their heirs for 5 s

- **Found by** an independent model-run test of the fix for [refused-create-applies](refused-create-applies.md), which caused it.
- **Showed:** with one acquire queued in a cell without a majority, a record of another cell had no writer for 5.2 s.
- **Cause:** `Close` waited for cancels as long as for work.
- **Fix:** it waits for them for 1 s, after which their callers have been told "unknown".
- **Cost:** that second, where 0.4.0 took 0.2 s.
- **Test:** `TestClosingWaitsOnlyBrieflyForACancel` in `client`.
