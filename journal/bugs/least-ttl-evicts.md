# The least TTL evicted healthy owners

- **Found by** the developers: `kestrel drill calm --regions 5 --calm 20s --ttl 500ms` [moved 800 records](../ttl.md) with no fault.
- **Cause:** voters took 0.45 s of silence for a death. Two late renewals in a row are enough for that.
- **Fix:** no session is reported for silence sooner than one with the default TTL. A shorter TTL still brings doubt sooner. Raising the limit would have broken programs that follow the manual.
- **Not reproduced:** one run each of that drill and of `blips` moved nothing, with the fix or without it. The test shows the rule.
- **Cost:** a TTL below the default no longer makes a failover faster, by up to 1.2 s.
- **Test:** `TestAShortTTLIsReportedNoSoonerThanTheDefault` in `internal/core/liveness`.
