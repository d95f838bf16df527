# `vouch` skipped replicas that old maps lacked

- **Found by** an independent model-run test, as a lead in its upgrades with reboots.
- **Showed:** `admin vouch` exited 0, and the site's groups stayed down until it was repeated.
- **Cause:** it took the site's replicas from the maps of the node that was asked, which are old just when no parent has a leader.
- **Fix:** it also asks the site which replicas it has.
- **Cost:** one more probe.
- **Test:** `TestVouchingCoversAReplicaThatOldMapsLack` in `internal/control/admin`. Its first form passed without the fix, since the site's replica of the root renewed its maps.
