# Two applies put one site into two regions

Found by an independent model-run test, `cases/fleet/concurrent-applies`.

**Showed.** Both exited 0, and every later apply was refused.

**Cause.** Each checked against cached maps of the other regions, and committed only to its own.

**Fix.** A change of the fleet reads every map, and first commits to the root the versions that it means to change. The next one plans only when those have moved on, and moves them on itself if need be. A lock in the root was considered and dropped: it needs a timeout, after which the first commit could still arrive.

**Cost.** `apply` and the retirements need every region quorum, and one more commit.

**Test.** `TestChangesOfTheFleetTakeTurns`.
