# A lost Python lease stayed owned in its home's next cell

- **Found by** an independent model-run test.
- **Showed:** a rival still waited after 25 s.
- **Cause:** the lease stayed in the session's table, so the new cell's repeat passed for known.
- **Fix:** a lost lease counts as unknown, and is given back.
- **Cost:** none.
- **Test:** `test_a_lease_that_was_lost_on_the_way_is_given_back` in `python/test_moves.py`.
