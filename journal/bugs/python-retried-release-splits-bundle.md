# A repeated Python release split a bundle

- **Found by** an independent model-run test.
- **Showed:** the first record reached the heir after its 59 mates.
- **Cause:** each mate was retried by a thread of its own, without the first record's fence.
- **Fix:** one job repeats the one release.
- **Cost:** none.
- **Test:** `test_a_failed_release_is_repeated_in_one_step` in `python/test_moves.py`.
