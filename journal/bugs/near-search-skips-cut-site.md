# A search for near hosts skipped a site that was cut off

- **Found by** an independent model-run test (`cases/placing/near-search-skips-cut-site`).
- **Showed:** 10 of 10 answers gave another region's hosts as the nearest, unflagged.
- **Cause:** the last cut, in Go and in Python, took only `order_by` for an order. The simulator's checker excused the same answers.
- **Fix:** nearness is an order. So that one dead host anywhere does not flag every such search, the node leaves out the places that are farther than all its rows, and marks the answer truncated. The checker's excuse is gone.
- **Cost:** a gap that is as near as an answer's hosts, or its two or more spares, flags it. Farther ones are no longer listed under `absent`. Go programs judge for themselves, and must be rebuilt.
- **Test:** `TestANearAnswerIsFlaggedOnlyForPlacesThatCouldHaveBetteredIt`.
