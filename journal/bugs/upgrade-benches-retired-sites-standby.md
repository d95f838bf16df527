# Format 7 benches a standby whose site was retired earlier

- **Found by** an independent model-run test.
- **Shows:** a standby starts at a neighbour, and its dead site is retired under 0.6.0. It inherits until `finish-upgrade`, and nothing afterwards.
- **Cause:** a cell keeps a retired site off duty, and before format 7 does not note that it is retired. `reviewDuty` in `core/lease` then drains the session by its own site.
- **Fix:** the steward tells its cell of each site that the cell has as drained, and that is in no map.
- **Left:** until its next pass after `finish-upgrade` such a session drains, and may pass some records to other standbys.
- **Test:** `cases/upkeep/upgrade-benches-retired-sites-standby`.
