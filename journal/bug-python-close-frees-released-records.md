# Records that Python released during a close left their pool

- **Found by** an independent model-run test (`cases/clients/python-close-frees-released-records`). Go had [the same bug](bug-close-frees-released-records.md).
- **Showed:** threads ran the manual's loop while another closed the session. Up to 46 of 80 records were left with no owner and no pool, beside an idle standby.
- **Cause:** `close` makes `held` false, so each thread released its lease, and those plain releases overtook the close.
- **Fix:** once a session with a pool is closing, `release` sends nothing. It waits for the close, which passes the record on.
- **Cost:** it raises `Unknown` if the close has failed.
- **Tests:** the case, and `test_a_release_during_a_close_leaves_the_record_to_it`.
