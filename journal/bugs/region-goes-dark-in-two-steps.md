# A region that goes dark in two steps fails over late

- **Found by** an independent model-run test. No release had it.
- **Shows:** a region loses its link to one region, and 8 to 14 s later to the other. Its records move after 7 to 10 s, where 0.6.0 takes 1.7 s.
- **Cause:** `sharesSilence` in `internal/core/permit/retraction.go`, the fix of [a lost retraction](two-silences-add-up.md#a-lost-retraction), counts the first withdrawal only while its sponsor repeats it. That ends after about 5 s, and the third sponsor is in the dark region. So the cell waits for the permit's end.
- **Fix:** an old withdrawal also counts if a touch has named its support over a second later. Had the sponsor retracted it, that touch would have named the new one.
- **Cost:** none.
- **Test:** `TestAnOldWithdrawalCountsWhileTouchesNameIt`, and the case.
