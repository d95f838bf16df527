# A Python acquire was refused, and applied

- **Found by** an independent model-run test (`cases/history/python-refused-but-created`).
- **Showed:** 5 of 5 acquires that `close` interrupted raised `Refused`, and their records existed.
- **Cause:** the library forgot that an earlier request had been accepted.
- **Fix:** as in [refused-create-applies](refused-create-applies.md). A release that the session goes on with raises `Unknown` too.
- **Cost:** more calls raise `Unknown`.
- **Test:** `test_closing_does_not_refuse_an_acquire_that_has_applied` in `python/test_faults.py`.
