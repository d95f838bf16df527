# An orderly stop failed over later than a kill

- **Found by** an independent model-run test (`cases/promises/stopping-region-fails-over-late`).
- **Showed:** a region's nodes got SIGTERM and stayed down. With a TTL of 10 s and syncs of 1 s, records had neither a write nor a grant for up to 16.7 s.
- **Cause:** a session stops writing when its node sends it away, but renewed on at that node for 3 s, and so earned 3 s more.
- **Fix:** sessions now [find the other regions](second-address-ignores-refuge.md). One with a TTL of over 8 s that finds no node says in those renewals that it cannot write, so they earn no new permit.
- **Left:** a stopping node asks its sessions' sponsors for patience. So a controller that can reach no other node is still replaced later than after a kill, within the 15 s.
- **Cost:** none.
- **Test:** `TestADismissedSessionEarnsMoreTimeOnlyIfItsTTLIsShort`.
