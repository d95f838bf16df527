# A leader's loss of TCP evicted owners with long TTLs elsewhere

- **Found by** an independent model-run test (`cases/failover/leaders-tcp-loss-evicts-long-ttls`). 0.4.0 did not have it.
- **Showed:** 4 to 7 of 18 healthy writers with TTLs of 6 and 7 s lost their leases.
- **Cause:** a node [doubts a way](long-ttl-hardly-hears.md) for 2.3 s after a write has waited too long. It did so after the new leader had saved that write, and the TTL ran out meanwhile.
- **Fix:** such a doubt ends with the leader that caused it. A write that still waits counts as before. The case then evicted nobody.
- **Later,** such doubts [were removed](long-ttls-evicted-early.md).
- **Test:** `TestAWayIsJudgedByWhatWaitsNow` in `internal/node/gateway`.
