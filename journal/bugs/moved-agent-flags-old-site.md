# An agent that restarted in another region flagged its old site

- **Found by** an independent model-run test (`cases/placing/moved-agent-flags-old-site`).
- **Showed:** 3 of 4 old sites were flagged for hosts that the same answer had, and some still were after those had retired.
- **Cause:** a new process cannot say where it was before, so the new site asked only its own cell. The old site's rounds had backed off to minutes.
- **Fix:** a site asks every cell about the hosts of new reporters, at most every 4 s, and not while it is short of processor time. A site that a launcher starts as new skips that for its first 15 s.
- **Cost:** one stale read of each cell for each such batch, also when a fleet is founded or its agents restart. That was not measured at scale.
- **Test:** `TestAHostThatRestartsInAnotherRegionIsSoonStruckFromItsOldSite`.
- **Left:** the host must go on reporting until it has been found, about 3 to 6 s. No clock tells whether a briefer visit came before a return.
