# A full machine kept its busy leader for good

- **Found by** `density/slow-machine-keeps-voters`, which failed in four runs of four on a quiet host. It had last passed at 148 s of its 150.
- **Cause:** the planner's cheapest relief is a new order of a region's two voters, and it then counted the first as the leader. But a busy leader follows no order within its region, since all writes would pause.
  So the planner credited the machine with a load that it had never shed. It reckoned that 0.14 cores were idle, where 0.02 were seen.
- **Fix:** if the second voter still leads 15 s after a change, the planner counts its load there, and tries a move in place of an order. The voter then left after 43 to 50 s, in three runs of three.
- **Tried first:** never reordering the leader. That took 29 s, but failed three tests of the model, where quiet leaders do follow at no cost.
- **Tests:** the case, and `TestALeaderThatFollowsNoNewOrderLeavesAFullMachine`. Of 24 loads that we tried on the model, only the test's tells the old code from the new. In most the leader stays with both.
  The fix has not run across machines.
