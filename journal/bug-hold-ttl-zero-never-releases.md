# `hold --ttl 0` gave its release no time

- **Found by** an independent model-run test, seen once and without a case.
- **Showed:** the release failed, so the record stayed held until its lease ran out.
- **Cause:** zero means the default TTL to the library, but `hold` took it as the time limit of its release.
- **Fix:** it uses the default there too. **Cost:** none.
- **Test:** `holdReleasesWithATTLOfZero` in `internal/acceptance`.
