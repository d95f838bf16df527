# A new site began in service in a drained region

- **Found by** an independent model-run test (`cases/upkeep/site-joins-region-drained-by-name`).
- **Showed:** a region's only site was drained by name, and then the region was. A site that was added began in service, and its standby inherited a record.
- **Breaks:** a site that joins a drained region [begins drained with it](added-site-ends-evacuation.md).
- **Cause:** only sites carry a region's drain. `planEvacuation` in `control/admin/evacuate.go` marks none that is drained already, so `regionDrained` finds no trace of it.
- **Fix:** a site that is off duty by name notes that its region is drained too *(format 7)*. So does one that is drained by name afterwards, which erased the trace as well.
- **Cost:** one field in the map.
- **Tests:** the case, and `TestARegionIsDrainedThoughAllItsSitesWereByName`.
