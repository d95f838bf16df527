# Work did not run again on a lease that was always writing

- **Found by** an independent model-run test.
- **Showed:** with 50 asynchronous puts a second, `Work` had not run 20 s after `Resumed`.
- **Cause:** it waited until no write at all was unfinished.
- **Fix:** it waits only for the writes that were made before it fell due.
- **Cost:** none.
- **Test:** `TestWorkResumesAfterTheWritesThatCameBeforeAndNoOthers` in `client`.
