# A founder believed witnesses that had lost their disks with it

- **Found by** an independent model-run test (`cases/fleet/blank-witnesses-found-again`).
- **Showed:** a cluster began with one site and grew. Its first region was rebuilt, formatted by mistake, and started before its links were up. The first site founded a second cluster and granted a held record.
- **Cause:** it waited for half of five [later sites](formatted-first-site-founds-again.md), and three of those were in its own region, and as blank as itself.
- **Fix:** it also waits for half of up to five later sites in other regions.
- **Cost:** if `init --update` adds sites in other regions before a cluster's first start, founding waits for those too.
- **Left:** by the code, blank witnesses still mislead it if half of each sample have lost their disks as well, which takes more than one region if the fleet has several.
- **Test:** `TestAFounderOfAGrownFleetNeedsWitnessesOutsideItsRegion`.
