# A drain waited for a site that had been retired

- **Found by** an independent model-run test.
- **Showed:** the site was forgotten while `admin drain` waited for its replicas. The command said "no news" until it was killed after 400 s.
- **Cause:** it took NOT_FOUND for a passing error.
- **Fix:** it says that the site has been retired, and goes on to count its controllers' records, which a region's retirement does not wait for. `watch` accepts a site that is gone.
- **Cost:** none.
- **Test:** `TestTheDrainOfASiteThatIsRetiredMeanwhileWaitsOnlyForItsRecords` in `internal/cli`.
