# A drain waited for another region's quorum

Found by an independent model-run test, `cases/fleet/drain-waits-for-far-parent`.

**Showed.** `admin drain` of an empty site never ended while the quorum of another region was down.

**Cause.** It took the maps as current only if every parent answered.

**Fix.** It then asks the voters of the cells, as a backup does.

**Cost.** Each call takes about 4 s while a parent is down. If a cell is down too, the site is emptied but the command cannot confirm it.

**Test.** `TestADrainEndsWithoutAnotherRegionsQuorum`.
