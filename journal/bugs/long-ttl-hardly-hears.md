# Under heavy loss an owner kept a record that it could not write

- **Found by** independent model-run tests (`cases/failover/long-ttl-hardly-hears`, `cases/failover/heavy-loss-keeps-leases`).
- **Showed:** at 90% loss with a TTL of 10 s, 3 of 15 owners kept a record for up to 19.6 s without a saved write. At 60% with large writes, one did for 20.3 s.
- **Cause:** a lucky word from the leader made up for 2.5 s of waiting, and one proven renewal started the TTL again.
- **Attempt, which narrowed it and did not cure it:** once a stream has lapsed, its way stays slow until no operation has waited for a second. Guests are told so too.
  A session that leaves a blocked node stays slow at the next for 2.5 s, and a doubt outlasts an operation that is sent again as a new one.
  Most owners now go after 12 s, or 8 s with the default TTL. But in the last runs 4 of 45 took up to 17.2 s, and 1 of 30 took 16.7 s.
- **Second attempt:** the node counts how long the leader has settled nothing, whichever operations it had. That way is cut after 3.9 s, and with a long TTL unproven after 1.8 s.
  `long-ttl-hardly-hears` then passed, so the longest TTL stays 10 s.
- **Third, for the default TTL:** traces showed two more causes.
  - A write was saved after 8 s, just as its owner had given up on it, and that earned a fresh start. Such a save now proves nothing, unless the leader is new.
  - The leader had followed the writers into the lossy region. At 60% its links were heavy only on and off, so it took up to 13 s to give way. Loss now stays heavy until
    under a quarter is lost, and such a leader gives way after 2 s.
- **After these,** `heavy-loss-keeps-leases` still failed in about half of its runs, with 16 to 18 s. In the one trace that we have, the cell changed leaders after 7 s, and then the owner
  was confirmed again although its node said "cut". We think that it had moved to a neighbour whose own write had just been saved.
- **Fix:** once a node has called a cell blocked while a write waits, the Go session says "slow" of that cell, at any node, until one of its own writes is dealt with there or none waits.
  That replaces the 2.5 s after a move. A home that is frozen blocks no cell, so it starts nothing. The case then passed four runs of four, with longest gaps of 9.8 to 13.2 s over 180 owners.
- **Open:** such loss can still evict an owner that saves a write now and then (`cases/failover/heavy-loss-evicts-writers`, expected to fail). In two runs 8 of 15 owners
  lost their records 1.5 to 8.8 s after a saved write. We tried no fix. The attempts above took away what a late save earns, and the longest gaps leave under 2 s to give back.
- **Cost:** a session whose writes each take over 6.5 s can lose its leases, even with a long TTL.
- **Tests:** `TestAWordFromTheLeaderIsNoSavedWrite`, `TestWritesThatComeAnewDoNotHideAFruitlessWay` and `TestAWriteThatIsSavedTooLateEarnsTheNextNoFreshStart` in `internal/net/route`,
  `TestAMoveProvesNoWayUntilAWriteIsDealtWith` in `client`, and `TestLossStaysHeavyUntilFewAreLost` in `internal/core/replica`.

An independent test had also seen a record kept for 22 s under a one-way delay of 5 s, and under the loss of packets over 300 bytes. `failover/long-delay-keeps-leases` and
`failover/small-packets-keep-leases` try both, each way and with three TTLs. Neither showed it, before these attempts or after: the longest gaps were 13.0 and 12.3 s.
Some owners did keep their records for 30 s, and were saving writes.
