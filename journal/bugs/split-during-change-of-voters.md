# A split during a change of voters left no majority

- **Found by** an independent model-run test (`cases/disks/split-during-change-of-voters`).
- **Showed:** a split about 0.75 s after a newcomer had its snapshot left one side three of the old voters and the other three of the new. Neither served until it healed.
- **Cause:** [no protocol avoids such a moment](../changing-voters.md). But this one lasted 0.6 to 0.8 s and three round trips: the leader waited for a tick after the new voters had
  answered its call, and stayed in the joint membership for 0.4 s and until the next tick.
- **Fix:** it takes both steps at once, pausing only as long as the first kept renewals waiting. The window is now at most about four round trips and syncs of the quorum. In the simulator
  one such split stalled the cell if it fell within 18 ms at round trips of 2 ms, 80 ms at 20 ms, and 0.3 s across its wide area. It is narrower, not closed: the case still failed in one run of five,
  on a busy machine, and 14 of 3,000 random runs, whose faults are drawn to changes, fell into it.
- **Why it cannot close:** let the split fall after each message of the change in turn. At first only the old majority may serve, and at last only the new. Two neighbouring splits differ by one message, so one side cannot tell them apart, and does the same in both.
  The right to serve therefore cannot pass from one side to the other in one step, and at some split neither has it. Adding the newcomer first only makes that split three against three of six.
- **Failed attempt:** ending the joint membership sooner was not enough for the case, which split the sites between the call and the change.
- **Cost:** renewals have less time between the two entries.
- **Since 0.6.0** it is [an assumption](../impossible-recoveries.md), and the case checks that no split has two owners, and that the heal ends the stall.
  Aimed by the clock it hardly ever hit the window, and so checked no stall. It now slows the disks, splits once the leader shows six voters, and gives no verdict without a stall. All three splits of a run stall.
- **Test:** `TestAJointMembershipLastsOnlyAFewRoundTrips` in the simulator.
