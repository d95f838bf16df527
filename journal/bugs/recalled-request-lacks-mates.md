# Work began on one record of a requested bundle

- **Found by** an independent model-run test.
- **Showed:** 1 of 3 records in `Mates()` when the grant came recalled. In the example controller a detach then left a subscriber's hops behind (`detach-strands-subscriber`).
- **Cause:** the requested lease was revealed before its recall was noted, so its mates were released without it.
- **Fix:** the recall is noted first.
- **Cost:** none.
- **Test:** `TestNoWorkStartsOnPartOfABundleThatComesRecalled` in `client`.
