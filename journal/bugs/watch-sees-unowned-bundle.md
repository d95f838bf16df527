# A watch saw a bundle unowned before its heir

- **Found by** an independent model-run test (`cases/moves/watch-sees-unowned-bundle`).
- **Showed:** 3 of 3 records of a dead owner.
- **Cause:** only records without a label were dealt straight to an heir.
- **Fix:** whole lots are too.
- **Cost:** none.
- **Test:** `TestAWatchSeesABundleGoStraightToItsHeir` in `internal/core/lease`.
