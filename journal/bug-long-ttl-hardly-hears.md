# Under heavy loss an owner kept a record that it could not write

- **Found by** independent model-run tests (`cases/failover/long-ttl-hardly-hears`, `cases/failover/heavy-loss-keeps-leases`).
- **Showed:** at 90% loss with a TTL of 10 s, 3 of 15 owners kept a record for up to 19.6 s without a saved write. At 60% with large writes, one did for 20.3 s.
- **Cause:** a lucky word from the leader made up for 2.5 s of waiting, and one proven renewal started the TTL again.
- **Attempt, which narrowed it and did not cure it:** once a stream has lapsed, its way stays slow until no operation has waited for a second. Guests are told so too.
  A session that leaves a blocked node stays slow at the next for 2.5 s, and a doubt outlasts an operation that is sent again as a new one.
  Most owners now go after 12 s, or 8 s with the default TTL. But in the last runs 4 of 45 took up to 17.2 s, and 1 of 30 took 16.7 s.
- **What is left:** the node judges a way by the operations that it has, and a refused one comes back as new. Only the client knows how long a write has gone unsaved.
  It would have to say so for each cell, or one dead cell would cost it its leases in all. The lossy region's own cell also changes leaders meanwhile.
- **Cost:** none measured.
- **Test:** `TestAWordFromTheLeaderIsNoSavedWrite` in `internal/node/route`. The two cases still fail in most runs.
