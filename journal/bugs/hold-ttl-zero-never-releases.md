# `hold --ttl 0` gave its release no time

- **Found by** an independent model-run test, seen once and without a case.
- **Showed:** the release failed, so the record stayed held until its lease ran out.
- **Cause:** zero means the default TTL to the library, but `hold` took it as the time limit of its release.
- **Fix:** it uses the default there too. **Cost:** none.
- **Test:** `holdReleasesWithATTLOfZero` in `internal/acceptance`.
- **The same mistake in `standby`,** from another such test (`cases/clients/standby-ttl-zero-never-releases`): it exited with 5, and its records waited for the TTL.
  The flag itself now turns zero into the default (`standbyClosesWithATTLOfZero`, which failed before).
