# A retirement overlooks a controller that opened at a neighbour

**Open.**

- **Found by** an independent model-run test.
- **Shows:** a controller starts while its node restarts, and holds a record. `retire-site` then finishes for its site, and the record stays, though a standby has room. Release 0.6.0 does the same.
- **Cause:** `dutySite` in `core/lease` counts the session as its neighbour's from the start of the retirement, also if its own site is alive.
- **Test:** `cases/upkeep/retirement-overlooks-own-controller`.
