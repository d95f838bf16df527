# A region that never started could not be retired

Found by an independent model-run test, `cases/fleet/retire-region-wedges`.

**Showed.** The retirement waited for ever, and blocked all others.

**Cause.** Its quorum was never founded, and the root waited for that quorum to seal its map.

**Fix.** The quorum is now [founded elsewhere](new-region-never-founded.md). A region changes nothing until the root has recorded its founding, so the root may also retire an unfounded one by itself.

**Cost.** None.

**Test.** `TestARetirementEndsOrIsRefused`, `TestARegionThatWasNeverFoundedIsRetired`.
