# Reviving a region brought back a site that had been retired by itself

- **Found by** an independent model-run test (`cases/fleet/revived-region-revives-retired-site`).
- **Showed:** a site was retired, and later its region. `admin apply --revive REGION` with the first topology file added the site again, though no `--revive` named it.
- **Cause:** `apply` looked for retired sites only in the map of a region in service.
- **Fix:** it goes by the last map of that region to name the site, also from before a revival.
- **Cost:** none.
- **Test:** `TestARevivedRegionBringsBackNoSiteThatWasRetiredByItself`.
