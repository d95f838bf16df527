# A forked Python child could hang on its identity

- **Found by** an independent model-run test (`cases/clients/python-fork-hangs-on-identity`).
- **Showed:** with `kestrel.Identity` and an open session, 13 to 16 of 300 children hung in a `get`.
- **Cause:** the new class had a lock, which the fork copied while one of the session's threads held it.
- **Fix:** it has no lock. The files' state and their context are replaced in one step.
- **Cost:** threads that race may load changed files twice.
- **Test:** `test_no_caller_waits_for_a_thread_that_stands_still` in `python/test_identity.py`.
