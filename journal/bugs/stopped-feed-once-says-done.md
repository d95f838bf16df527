# `feed --once` exited 0 with half a snapshot when it was stopped

Found by an independent model-run test, `cases/restore/stopped-feed-once-says-done`.

**Showed.** An export got SIGTERM, and exited 0 with 2,000 of 5,000 records.

**Cause.** A feed ends without an error when its context does, which means done only without `--once`.

**Fix.** With `--once` the command exits 4 unless a status has said that no home is behind.

**Cost.** None.

**Test.** `TestAFeedThatIsStoppedIsDoneUnlessItWasToCatchUp`.
