# A stop lost the count of omitted audit lines

- **Found by** an independent model-run test (`cases/feeds/stop-loses-omitted-count`).
- **Showed:** after 300 denials and an orderly stop, the log accounted for 101.
- **Cause:** the count was left to a timer of one second.
- **Fix:** the node writes the counts that are due as the last step of its stop.
- **Cost:** none.
- **Test:** the case, and `TestAStopCountsWhatWasOmitted`.
