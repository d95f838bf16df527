# Under heavy loss an owner kept leases with which it could hardly write

- **Found by** the developers' audit, and an independent model-run test (`cases/failover/heavy-loss-keeps-leases`).
- **Showed:** under 60% loss, about one failover in fifty took 18 s.
- **Cause, attempts, fix, cost and test:** with those of [a long TTL that hardly hears](long-ttl-hardly-hears.md).
