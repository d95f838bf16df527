# A new leader evicted an owner that had only lost its sponsors

- **Found by** the developers.
- **Showed:** in about one simulated run of 1,000.
- **Cause:** the node asks for a permit without supports 0.75 s before they are withdrawn. If the cell had no leader then, the next one acted on the withdrawals before that touch had found it.
- **Fix:** after a break in its service, a cell serves for 1 s before it acts on a withdrawal. It does not wait if the voter at the session's site is silent, or all those in its region, so a dark region costs no more.
- **Cost:** up to 1 s for an owner that dies away from the leader, at the same moment.
- **Test:** `TestANewLeaderKeepsAnOwnerThatLostItsSponsorsMeanwhile`.
- **That left** 4 of 5,000 seeds that end a healthy owner, where 6 did. In two, the node is cut from the leader, and tries no other voter before the withdrawals come.
  In one, a partial cut makes its region look dark. In one, its touches ask for no time after heavy loss, behind a write that is stuck.

## The second fix

- **Cause:** the touch goes only to the leader, and has under half a second. That is too little to find another leader or another way.
- **Fix:** the node tells all voters that the touch is on its way, and each tells the others. A voter then waits for it for as long as a trial lasts, within the permit (`permit/contest.go`).
- **Cost:** up to 25 small messages and four dials for each such touch. An owner that is cut off just after its node has sent them is replaced up to 4 s later, as if the trial had been saved.
- **A failed attempt:** to delete the first fix as well. Five seeds of 5,000 then failed. In two, a cell that had had no majority acted on withdrawals at the moment of the heal.
- **Tests:** `TestAnOwnerThatLosesItsLeaderAndSponsorsAtOnceKeepsItsRecord` and `TestContestsKeepASessionNoLongerThanItsPermit`.
- Two seeds of 5,000 were left, with [another cause](voteless-voter-makes-a-majority.md). With that fixed, all passed. A leader that hears no contest, through one-way cuts, can still propose an expiry that is saved after the heal: we saw it in one seed of the failed attempt.
