# Python's close was refused although the leases had ended

- **Found by** an independent model-run test, seen once and without a case.
- **Showed:** `Session.close()` raised `Refused`, which says that nothing took effect, while its node was down.
- **Cause:** it passed on the call's error, after it had ended the leases and their renewals.
- **Fix:** it raises `Unknown`, as Go does. **Cost:** none.
- **Test:** `test_a_close_that_reaches_no_node_is_not_refused` in `python/test_faults.py`.
