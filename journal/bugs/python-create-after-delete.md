# Python undid a create that followed a delete

- **Found by** an independent model-run test.
- **Showed:** 82 of 100 such creates raised `Unknown`, and left the record without an owner.
- **Cause:** the end of the old lease, when it overtook the answer, was taken for that of the new one.
- **Fix:** a request notes the revoked fence, and is disturbed only if its grant is no higher. The end of a lease that the session already had says nothing of a request.
- **Cost:** none.
- **Test:** `test_the_end_of_a_deleted_records_lease_does_not_undo_a_create` in `python/test_faults.py`.
