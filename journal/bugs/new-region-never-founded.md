# A region that was added beside a dark one never started

Found by an independent model-run test, `cases/fleet/new-region-never-founded`.

**Showed.** Two founders of its quorum were in the dark region.

**Cause.** Founders were picked without asking whether they run, and nothing repairs a group that has never had a leader.

**Fix.** `apply` founds the quorum on sites that answer at that moment, outside the new region, and repair moves it home. The region's cells wait for its first site. A new cell that has no leader after 20 s, and a silent founder, is given up and replaced. A region whose founders die in that moment can be retired and added again.

**Cost.** A new region's quorum is led from abroad for its first half minute or so. `apply` waits 2 s for a silent site.

**Test.** `TestANewRegionIsFoundedOnSitesThatAnswer`, `TestACellThatLosesItsFoundersIsReplaced`.
