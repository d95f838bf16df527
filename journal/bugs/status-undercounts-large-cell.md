# Status undercounted a large cell's records without an heir

- **Showed:** with no standby at all, "262144 of 700000 records would find no heir".
- **Cause:** a cell looks at no more than 262,144 records in one step, and status took that list for the whole.
- **Fix:** the list comes in pages, and a bundle counts on the page of its first key. If a page does not come, or a node of 0.7.0 answers, status says "at least".
- **Rejected:** one longer list, which would hold a large cell's loop for as much longer.
- **Tests:** `TestPagesOfHoldingsCountEachLotOnce`, `TestALargeCellsHoldingsAreReadToTheEndOrMarkedIncomplete`.
