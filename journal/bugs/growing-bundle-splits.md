# A bundle that grew while it was recalled was split

- **Found by** an independent model-run test (`cases/history/growing-bundle-splits`).
- **Showed:** 5 of 5 bundles.
- **Cause:** a recall marked only the records of that moment.
- **Fix:** a record that its owner adds to a recalled lot is recalled with it, for the same successor.
- **Cost:** none.
- **Test:** `TestARecordThatJoinsARecalledBundleLeavesWithIt` in `internal/core/lease`.
