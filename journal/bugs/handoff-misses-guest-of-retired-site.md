# A handoff misses a session that opened at a retired site

**Open.**

- **Found by** an independent model-run test.
- **Shows:** a controller without capacity opens at a neighbour, which is later retired. A handoff to it in a cell that it has not used is refused under each of its names. Release 0.6.0 does the same.
- **Cause:** `whereabouts` in `node/invitations` looks for it at the site in its name and at that site's stand-ins. The topology has neither.
- **Test:** `cases/moves/handoff-misses-guest-of-retired-site`.
