# Records that Python released during a close left their pool

- **Found by** an independent model-run test (`cases/clients/python-close-frees-released-records`). Go had [the same bug](close-frees-released-records.md).
- **Showed:** threads ran the manual's loop while another closed the session. Up to 46 of 80 records were left with no owner and no pool, beside an idle standby.
- **Cause:** `close` makes `held` false, so each thread released its lease, and those plain releases overtook the close.
- **Fix:** once a session is closing, `release` sends nothing. It waits for the close, which passes the record on.
- **Failed attempt:** at first only a session with a pool did so. But one without can hold a pool's records (`cases/clients/python-close-without-pool-frees-records`).
- **Cost:** it raises `Unknown` if the close has failed.
- **Tests:** the cases, and `test_a_release_during_a_close_leaves_the_record_to_it`.
