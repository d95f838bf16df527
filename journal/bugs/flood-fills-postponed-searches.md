# On a starved node, one identity's flood had another's searches refused

- **Found by** the developers: `cases/search/greedy-identity-empties-searches` failed in 2 of 6 runs on a busy machine.
- **Cause,** by reading and by a unit test: searches that wait for a shortage of processor time shared one queue of 16 places, which a flood kept full. Its new searches also took each ration before the head of the queue asked for it.
- **Fix:** each identity has a line of its own, with an equal part of the places, and the lines take turns. An identity that has searches waiting does not overtake them.
- **A second cause of refusals:** the queue lets one search go in each 0.5 s, also after the shortage. So the last of a dozen ran out of their 8 s on a node that was well again. They are now served then.
- **A third,** by reading, after the case still failed in 4 of 5 runs on two crowded cores: a node's own callers shared one queue, and a member shed polite requests for a delay that the flood had caused. Queries beyond an identity's part of 20 a second now queue with the bulk requests, and those are shed first.
- **Runs,** with two copies on two cores: 10, 14 and 14 of 40 polite searches failed before, and 5, 3, 5, 3 and 1 after. The case allows 10. With builds and two other fleets on those cores it still failed, at 17 and 14.
- **Cost:** with many identities up to about 60 searches wait, where 16 did.
- **Left:** a shortage of over 8 s, or more than 16 searches of one identity during it, still gets refusals.
- **Tests:** `TestAFloodLeavesAnotherIdentityItsTurnsInAShortage`, `TestAFloodQueuesApartAndIsShedFirst` and `TestNoQueryIsRefusedOnceTheShortageHasPassed`.
