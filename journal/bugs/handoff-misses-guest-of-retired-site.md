# A handoff misses a session that opened at a retired site

- **Found by** an independent model-run test.
- **Shows:** a controller without capacity opens at a neighbour, which is later retired. A handoff to it in a cell that it has not used is refused under each of its names. Release 0.6.0 does the same.
- **Cause:** `whereabouts` in `node/invitations` looks for it at the site in its name and at that site's stand-ins. The topology has neither.
- **Fix:** a controller also answers to its name at its own site, which is what a caller would write *(format 7)*. The retired site's name still finds it only where it is attached.
- **Cost:** none.
- **Test:** `cases/moves/handoff-misses-guest-of-retired-site`.
