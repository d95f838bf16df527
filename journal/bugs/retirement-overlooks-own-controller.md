# A retirement overlooks a controller that opened at a neighbour

- **Found by** an independent model-run test.
- **Shows:** a controller starts while its node restarts, and holds a record. `retire-site` then finishes for its site, and the record stays, though a standby has room. Release 0.6.0 does the same.
- **Cause:** `dutySite` in `core/lease` counts the session as its neighbour's from the start of the retirement, also if its own site is alive.
- **Fix:** a retiring site that answers is only drained. Its away sessions become their neighbours' once it is silent or has left the map *(format 7)*.
- **Cost:** while sites retire, each cell's leader probes up to 16 of them in each pass. A dead one is off duty up to 2 s later.
- **Test:** `cases/upkeep/retirement-overlooks-own-controller`.
