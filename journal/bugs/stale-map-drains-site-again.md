# A leader's old map drained a site again

- **Found by** an independent model-run test (`cases/failover/stale-map-drains-site-again`).
- **Showed:** with no fault but long round trips, controllers that started at a site just after `admin drain --undo` had their records recalled.
- **Cause:** each cell's leader brought its cell into line with its cached maps every 2 s, and the command's undoing could reach the cell before the map did. An old map could likewise undo a drain.
- **Fix:** the leader asks its cell, then reads the region's map from its quorum, and the cell refuses the result if an operator's order has come in between.
- **Cost:** a cell that has missed a site's drain catches up only while that region's quorum answers.
- **Test:** `TestAMapFromBeforeAnOrderDoesNotReverseIt` in `internal/core/lease` for the cell's part, and the case for the whole.
