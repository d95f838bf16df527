# A split during a change of voters left no majority

- **Found by** an independent model-run test (`cases/disks/split-during-change-of-voters`).
- **Showed:** a split about 0.75 s after a newcomer had its snapshot left one side three of the old voters and the other three of the new. Neither served until it healed.
- **Cause:** [no protocol avoids such a moment](changing-voters.md). But this one lasted 0.6 to 0.8 s and three round trips: the leader waited for a tick after the new voters had
  answered its call, and stayed in the joint membership for 0.4 s and until the next tick.
- **Fix:** it takes both steps at once, pausing only as long as the first kept renewals waiting. The window is now about four round trips of the quorum: milliseconds in one region,
  and 0.3 to 1 s across links of 80 to 250 ms. It is narrower, not closed: in the simulator, whose faults are drawn to changes, 14 of 3,000 runs still fell into it.
- **Failed attempt:** ending the joint membership sooner was not enough for the case, which split the sites between the call and the change.
- **Cost:** renewals have less time between the two entries.
- **Test:** `TestAJointMembershipLastsOnlyAFewRoundTrips` in the simulator.
