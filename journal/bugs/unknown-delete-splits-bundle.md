# A bundle was split after a delete of unknown outcome

- **Found by** an independent model-run test.
- **Showed:** 29 of 40 bundles reached their heirs in parts.
- **Cause:** the library released each lease by itself.
- **Fix:** one release for each bundle, as after an unknown handoff.
- **Cost:** none.
- **Test:** `TestABundleWhoseDeleteIsUnknownGoesToItsPoolWhole` in `client`.
