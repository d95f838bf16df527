# A standby's doubt restarted a cut owner's long TTL

- **Found by** an independent model-run test (`cases/failover/standby-excuses-cut-owner`).
- **Showed:** the last record moved after 16.3 s.
- **Cause:** with a long TTL, a way that is cut passes for slow until 3.9 s. The same fault made the standby slow, which excused the owner and undid an [earlier fix](tcp-loss-then-division.md).
- **Fix and cost:** see [the bounds on excuses](cut-owners-excuse-each-other.md). The case takes 14.3 s.
- **Test:** `TestAnOwnerWithALongTTLIsNeverExcused` in `internal/core/liveness`.
