# A region's retirement undid the drain of its site

- **Found by** an independent model-run test (`cases/fleet/retiring-region-undoes-drain`).
- **Showed:** `admin drain` exited 0 after `retire-region` had begun. The site's standby inherited a record all the same.
- **Cause:** a sealed map cannot record the drain, and the cells' stewards went by the map.
- **Fix:** every site of a sealed map is off duty, and `--undo` is refused. A steward first confirms with the root that the region is still retiring, since its sites may have been revived in another map.
- **Cost:** `retire-region` drains its sites' controllers, whether or not the operator has.
- **Test:** `TestTheSitesOfASealedMapAreOffDuty` in `internal/control/steward`, `TestTheSitesOfARetiringRegionAreDrainedForGood` in `internal/control/admin`, and the case.
