# Two Python requests shared a bundle out between them

- **Found by** an independent model-run test.
- **Showed:** two threads requested records of one bundle. Each got a part, and a release split it.
- **Cause:** mates were grouped by request ID.
- **Fix:** a request's mates are the session's leases with the same home and label.
- **Cost:** a request for a bundle looks at all the session's leases once.
- **Test:** `test_two_requests_for_one_bundle_each_get_all_of_it` in `python/test_faults.py`.
