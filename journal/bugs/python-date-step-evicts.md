# Setting the date back evicted Python owners

- **Found by** an independent model-run test (`cases/runtimes/python-date-step-evicts`).
- **Showed:** under Python 3.10, healthy owners of both libraries lost their records when the date went back by 5 s.
- **Cause:** renewals were paced by `Event.wait`, which some builds of Python time by the date.
- **Fix:** the libraries' threads pace themselves with `time.sleep`. They also wake `Lease.sleep` and an acquire when their time is up.
- **Cost:** those threads end up to 0.2 s after a close.
- **Test:** `test_no_pulse_waits_for_the_date` and `test_renewals_outlive_a_failure_and_wait_for_no_date`.
