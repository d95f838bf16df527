# A lost Python lease stayed owned in its home's next cell

- **Found by** an independent model-run test.
- **Showed:** a rival still waited after 25 s.
- **Cause:** the lease stayed in the session's table, so the new cell's repeat passed for known.
- **Fix:** a grant of a higher epoch does what the old cell's notice would have: the home's leases are given back.
- **First attempt:** only a lease that was lost already was given back. The repeat can come just before the loss.
- **Cost:** none.
- **Test:** `test_a_lease_that_was_lost_on_the_way_is_given_back` in `python/test_moves.py`.
