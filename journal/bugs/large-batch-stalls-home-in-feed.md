# A large batch stopped its home in a feed while the cell's other homes were busy

- **Found by** an independent model-run test (`cases/feeds/large-batch-stalls-home-in-feed`).
- **Showed:** at a node 200 ms from the cell, a batch of 1.5 MB and its home's later writes had not come after 30 s. The status counted the home as behind, and nothing was skipped.
- **Cause:** a cell asks for a larger page only if no earlier home has news. Otherwise it ends the page at that home, which then counted as reached and went last again.
- **Fix:** a home whose next batch did not fit goes first in the next query. One that got some changes still goes last, so a busy home starves no other. The writes came after 2.0 s in one run.
- **Cost:** none known.
- **Tests:** `TestALargeBatchIsFedBesideAHomeThatAlwaysHasNews`, which failed without the fix, and the case.
