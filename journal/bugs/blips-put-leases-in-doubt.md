# Blips of a second put leases in doubt

- **Found by** the developers: 600 leases in the 660 blips of `kestrel drill blips --regions 5 --sites 3 --fault-for 30m`.
- **Cause:** [we chose 1.6 s](../two-timers.md#the-ttl) by a model with round trips of 90 ms and no loss. With the drill's 110 ms, jitter and 1% loss, a confirmation that just misses a beat
  leaves a controller relying on a renewal that is 1,606 ms old. Doubt began at 1,550 ms. At 170 ms the model gives 1,612 ms.
- **Fix:** the default TTL is 1.7 s again, so doubt begins at 1,647 ms. We did not run the 30 minutes again.
- **Cost:** 0.1 s more in every failover. Go programs get it when they are rebuilt.
- **Test:** `TestBlipsOnLongLossyLinksCauseNoDoubt` in `internal/core/liveness`.
