# A drain by name never started

Found by an independent model-run test, `cases/fleet/drain-by-name-never-starts`.

**Showed.** With a parent and a cell down, `drain --controller NAME --timeout 5s` never reached the healthy cell.

**Cause.** The search for cells that the node might not know came first, and used up the deadline.

**Fix.** The known cells are drained during the search, and those that it adds after it.

**Cost.** None.

**Test.** `TestADrainByNameBeginsWithoutTheDirectory`.
