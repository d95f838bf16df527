# The audit trail omitted an operator's release

- **Found by** an independent model-run test (`cases/feeds/trail-omits-release`).
- **Showed:** an operator's `hold` ended, and only its acquire had a line. An operator's `standby` inherited and gave up records with none.
- **Cause:** only operations on records were noted, and these commands leave by closing their session.
- **Fix:** the close and the drain of an operator's session are `record` lines, and so is each grant that it did not ask for.
- **Cost:** none.
- **Test:** the case, and `TestEachChangeHasALineBeforeItTakesEffect`.
