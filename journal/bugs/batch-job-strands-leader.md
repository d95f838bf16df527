# A short job left the leader where nobody writes

- **Found by** an independent model-run test (`cases/leaders/batch-job-strands-leader`).
- **Showed:** A minute after the job, a write took 204 ms, from 83.
- **Cause:** No other region sent over two thirds of the commands.
- **Fix:** [one rule over a long window](../leaders-near-writers.md).
- **Test:** `TestLeadershipLeavesARegionThatWritesNoMore`.
