# The sidecar revived leases after a suspend

- **Found by** an independent model-run test (`cases/sidecar/sidecar-revives-lease-after-suspend`).
- **Showed:** after a suspend of 60 s, `held` turned true again for up to 50 ms, in 6 of 12 wakings.
- **Cause:** the sidecar kept its last deadline by Go's clock, which misses a suspend, and counted it from the program's new reading, which does not.
- **Fix:** it keeps deadlines, and the time of the greeting that dates a report, as `clock.Instant`. It works out what is left of one only when it sends it.
- **Cost:** none found.
- **Test:** the case, now 0 of 12. There is no quicker test, since a process cannot make its own clock leap. No real machine was suspended.
