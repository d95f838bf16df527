# Slow disks evict writers with long TTLs

- **Found by** an independent model-run test (`cases/failover/slow-disks-evict-long-ttls`).
- **Showed:** with syncs of 1.5 s at every voter, writers with TTLs of 7 to 10 s lost their leases in 3 of 4 runs. Each time the writes first stalled for about 8 s, and nobody has found why.
- **Cause,** by reading: a long TTL gets no excuse for a slow way. The Go client's [memory of a blocked write](bug-long-ttl-hardly-hears.md) makes it worse: with it clients lost leases in 5 of 9 rounds, and without it in none.
- **Open.** No fix has been tried. That memory stays, since it ends a missed failover.
- **Test:** the case, which is expected to fail.
