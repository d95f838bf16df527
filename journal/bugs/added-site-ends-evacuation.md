# An added site ended a region's evacuation

- **Found by** an independent model-run test (`cases/upkeep/added-site-ends-evacuation`).
- **Showed:** a site was added to a drained region. Within a minute it led two groups and had inherited a record.
- **Cause:** only sites carry a region's drain, and every new site began in service.
- **Fix:** a site that joins a drained region begins drained with it, and `admin apply` says so. The region's `--undo` covers it.
- **Cost:** none.
- **Test:** `TestASiteThatJoinsADrainedRegionIsDrainedWithIt`.
