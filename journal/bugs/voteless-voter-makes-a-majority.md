# A split that left no majority evicted an owner

- **Found by** the developers, in 2 simulated runs of 5,000.
- **Showed:** a split of 2 s left neither side able to commit. As it healed, the leader ended an owner on the other side.
- **Cause:** a voter that is out of touch ignores withdrawals. This one counted as in touch, because it heard a site whose replica had lost its vote with its disk's proof.
- **Fix:** such a site does not count.
- **Cost:** an owner that dies in such a split may be replaced by its permit, and not by its sponsors.
- **Test:** `TestASplitThatLeavesNoMajorityEvictsNobody` has both seeds, which failed before. Other changes may lead them elsewhere. Three scripted splits did not show the bug, so none was kept.
