# A drain before a retirement benches a standby for good

- **Found by** an independent model-run test.
- **Shows:** a standby starts at a neighbour because its own node is dead. Its site is drained and then retired. It inherits nothing from then on, and `--undo` no longer knows the site. Under 0.6.0 it inherits.
- **Cause:** `missedDrains` in `control/steward` tells a cell of a retirement only if the site is not off duty there yet. So `dutySite` goes on naming the retired site.
- **Fix:** the steward [compares the reason too](drain-and-retirement-confused.md). It costs nothing.
- **Test:** `cases/upkeep/drain-then-retirement-benches-standby`.
