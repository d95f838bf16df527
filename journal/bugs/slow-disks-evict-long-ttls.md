# Slow disks evicted healthy writers, and kept owners that were cut off

- **Found by** independent model-run tests (`cases/failover/slow-disks-evict-long-ttls` and `slow-disks-keep-cut-owner`), and the developers (`slow-disks-keep-late-owner` and `slow-election-evicts-writers`).
- **Showed:** with syncs of 1.5 s at every voter, writers with TTLs of 7 to 10 s lost their leases in 3 of 4 runs, and an owner that was always in doubt kept its record for over 45 s.
  With 3 s, one that lost TCP was replaced after 16 to 19 s.
- **Cause:** a site judged its way by time alone, so a write that waited for disks made it slow or cut. Voters could not tell that from a real fault, and excused both for short TTLs and neither for long ones.
  The Go client's [memory of a blocked write](long-ttl-hardly-hears.md) made it last until the write was saved. The leader also called itself stalled during each sync, and still handed over
  to the writers' region, which takes several syncs. We think that this was the stall of 8 s before each eviction.
- **Fix:** a leader says in its replies when every majority's disks are slow, and does not count that wait as a stall. A reply that also shows the site's oldest frame as taken is as good as a saved write.
  The node then overrules the client's memory for that cell, so the client needed no change. The voters' excuse for slow disks is gone, and the leadership stays where it is.
  With syncs of up to 1 s nothing changes.
- **Measured:** the cut owner and the late one were replaced after 9.4 s. No writer with a TTL of up to 10 s lost a lease with syncs of 0.9, 1.5, 3 or 6 s, in a stall of 20 s, or when the leader was killed at 1.5 or 3 s.
- **Cost:** a field in the peer protocol. While disks are slow, one such reply in 3.9 s keeps an owner that hears nothing else.
- **Tests:** `TestAWriteThatWaitsForSlowDisksIsNoFaultOfTheWay` in `internal/net/route`, `TestAClientsUnsavedWriteIsNotHeldAgainstItWhileDisksHoldThatUp` in `internal/node/gateway`,
  `TestALeaderThatWaitsForSlowDisksIsNotStalled` in `internal/core/replica`, and `TestLeadershipStaysWhileDisksAreSlow` in the simulator.

## Open

An expiry waits for the sync under way and for its own. With a TTL of 10 s, an owner that lost TCP was replaced after 12.3 s with syncs of 1.5 s, 16.0 s with 3 s, and 16.6 s with 3.5 s
(`cases/failover/slow-disks-delay-long-ttls`, expected to fail). To be in time the expiry would have to be proposed seconds before the TTL is over, and could not be taken back. We did not try that.
