# Inherited records stayed in their old pool after a drain to another

- **Found by** an independent model-run test (`cases/history/drain-to-other-pool-strands-records`).
- **Showed:** with `DrainTo` a controller of another pool, which later died. Its standby got the records that the first had acquired, and never those that it had inherited.
- **Cause:** a successor holds a record as its predecessor did, and an inherited grant never set the record's pool, since every other heir has it already.
- **Fix:** every grant does so.
- **Cost:** a new log format, so that earlier entries replay as they did. Records that were drained before keep their old pool until they are next acquired or handed off.
- **Test:** `TestAnInheritedRecordJoinsThePoolOfAChosenSuccessor`, which failed without the fix, and the case.
