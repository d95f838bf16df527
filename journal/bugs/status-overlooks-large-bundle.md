# Status promised heirs for a bundle that fitted none

- **Found by** an independent model-run test (`cases/moves/status-overlooks-large-bundle`).
- **Showed:** "heirs stand by for 22 records", of which a bundle of 20 then found no heir among standbys with room for 10 each.
- **Cause:** status judged each owner by its first and last record in a cell. It also added up the room of standbys, as if a bundle could be divided, and went by the owner's pool where the record's counts.
- **Fix:** once status knows the standbys' prefixes, each cell lists all its lots by size and by which prefixes cover them. Status places each at one standby, the largest first. It says `READY` only if no order of deals could shut a lot out, and otherwise "unknown".
- **Cost:** one more round trip, and a walk over each cell's records. Past 262,144 of them the answer is "unknown". A pool with little room to spare and lots of several sizes gets "unknown" although its failover may succeed.
- **Test:** `TestStatusPromisesHeirsOnlyIfEveryLotIsSureOfOne` in `internal/control/overview`, `TestHoldingsNameEveryKindOfLot` in `internal/core/lease`, and the case. The first two need the new message, so only the case ran without the fix.
