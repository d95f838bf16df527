# A leader stayed away after its region's return

- **Found by** an independent model-run test (`cases/leaders/leader-stays-away-after-return`).
- **Showed:** A minute after the return, a write at the region's own site took 167 to 180 ms, from 83 to 100.
- **Cause:** A busy cell's leader moved only to a region that sent over two thirds of the commands, and a key space gives every cell mixed writers.
- **Fix:** [one rule over a long window](../leaders-near-writers.md).
- **Test:** `TestLeadershipReturnsThoughItsWritersAreMixed`.
