# A session that had met slow nodes reached a working neighbour too late

- **Found by** the developers: with two copies on two cores, the drill `search-pauses` evicted a healthy owner in 3 runs of 8.
- **Showed:** three nodes of six froze. A session at one of them was ended 1.5 to 7 s later, though other neighbours worked.
- **Cause,** from the times of those expiries and a scripted test: the Go client spent the time for slow nodes twice. It waited out its node's whole grace, of up to 4.3 s, before it called a neighbour.
  It then gave that one a head start of 1 or 2 s before it called the next. Sponsors allow only a TTL beyond the grace, so one frozen neighbour was enough.
- **Fix:** once its own node has been silent beyond its grace, a session passes over a neighbour as fast as in the calm, unless that has just sent its client anything. It heeds at most 3 s of a grace, since a guest vouches for its node for only 5 s.
- **First attempt:** the same, only where there was a grace. Two runs of 12 still evicted: a node's word that it is slow earns head starts, and no grace.
- **Second attempt:** passing over any slow neighbour. None of 14 runs evicted, but `clients/guests-take-room-of-dead-node` had 370 to 1,917 doubts in three runs, against 0 to 30 before.
- **Runs:** none of 10 evicted after the fix. Seven of them refused searches before any fault, at over four times CI's crowding. That case had 0, 0 and 322 doubts, against 0, 0 and 29.
- **Cost:** where a session's node and its first neighbour are both silent, it opens at further ones sooner. Each is still asked only once.
- **Tests:** `TestAGraceLeavesTimeToPassTwoFrozenNeighbours` and `TestASlowNeighbourThatRunsKeepsItsHeadStart` in `client`.
