# A site that had not started stopped all repair

Found by an independent model-run test, `cases/fleet/added-site-stops-repair`.

**Showed.** With it, groups were to have five voters instead of three. The running sites could not give five, so a dead voter stayed.

**Cause.** The planner changed nothing unless it could fill the full size.

**Fix.** A site [counts only once it has answered](added-sites-evict-owners.md). Since it may die again, a group that cannot reach the full size is also repaired at its present one.

**Cost.** None.

**Test.** `TestAGroupThatCannotGrowIsStillRepaired`.
