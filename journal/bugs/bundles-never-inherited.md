# Bundles found no heir beside standbys with room

- **Found by** an independent model-run test (`cases/failover/bundles-never-inherited`).
- **Showed:** an owner of two bundles of 8, in two cells, crashed. Two standbys had a capacity of 12 each, and no record had an heir after 45 s.
- **Cause:** surveyors knew only how many orphans a cell had, and divided each member's room among such cells in proportion: 6 and 6.
- **Fix:** cells report their waiting lots by size, and by which prefixes cover them. Surveyors set room aside for whole lots, at members that may hold them. Room that a cell leaves unused for 3 s goes to other cells first, and more members are asked. A deal places its largest lots first.
- **Cost:** a survey walks a cell's orphans and the records of its draining sessions, at most 65,536 single records for each stretch of keys or session. A deal does not hold small lots back for a large one whose room has yet to be offered, so they can use up the only member that it would have fitted.
- **Test:** `TestEveryLotThatFitsAWorkingMemberFindsAnHeir` in `internal/core/lease`, over random lots, capacities, tenants, cells and unheard members; `TestADealPlacesTheLargestLotsFirst`. `TestEveryLotThatFitsAStandbyIsInherited` in `internal/node/gateway` checks the same rule, and its 15 s, through real surveyors and sessions.
