# Adding four sites evicted a region's owners

Found by an independent model-run test, `cases/fleet/added-sites-evict-owners`.

**Showed.** Sites were added and started later, as the guide says. A healthy owner lost 6 of 12 records meanwhile.

**Cause.** A small region's relays are its last four sites, whether or not they have ever run.

**Fix.** `apply` marks a new site as awaited, and its region's steward clears that when it answers. Until then it is no relay, collector or voter.

**Cost.** One more change of the map for new sites, and a probe of each every 2 s.

**Test.** `TestASiteGetsNoRoleUntilItAnswers`.
