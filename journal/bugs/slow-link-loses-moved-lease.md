# The old cell's late stream took moved leases back

- **Found by** an independent model-run test (`cases/moves/slow-link-loses-moved-lease`).
- **Showed:** 31 of 150 healthy leases were lost.
- **Cause:** nothing ordered the two cells' streams.
- **Fix:** grants, answers and notices carry the home's epoch, and a lease stays with the highest.
- **Cost:** none.
- **Test:** `TestTheOldCellsLateStreamTakesNoLeaseBack` in `client`.
