# Two relays without an uplink cost their region's owners leases

- **Found by** an independent model-run test (`cases/failover/sponsor-uplink-evicts`, which then cut relays).
- **Showed:** a healthy owner lost a lease after 1.7 s.
- **Cause:** a site kept a relay that answered, although it confirmed nothing, and lateness added only one more.
- **Fix:** a relay says when no cell has answered three of its beats. Sites and collectors then ask the other candidates together, until one is served. A third relay holds keys for the voters.
- **Cost:** half as many handshakes more for relays at the start. Nobody goes round a relay that has been slow, and a candidate that is stranded too is left alone for 3 s.
- **Test:** `TestRenewalsGoRoundRelaysThatHaveLostTheirUplink` in `internal/core/liveness`.
