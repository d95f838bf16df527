# A relay with old maps hid a new site

- **Found by** an independent model-run test (`cases/search/stale-relay-hides-new-site`).
- **Showed:** `--site NEW` gave no hosts and no flag in 884 of 884 answers.
- **Cause:** the relay found no shard with the site, and answered with nothing missing.
- **Fix:** that of [stale-node-omits-new-region](stale-node-omits-new-region.md).
- **Cost:** the same.
- **Test:** the case, and `TestARelayThatLacksASiteFlagsItsAnswers`.
