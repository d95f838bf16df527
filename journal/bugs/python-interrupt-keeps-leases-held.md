# One exception left a Python controller's leases held

- **Found by** an independent model-run test (`cases/sidecar/python-interrupt-keeps-leases-held`).
- **Showed:** a signal's handler raised inside `lease.held` as the deadline passed. 1,129 to 1,422 of 2,000 leases were still held 3 s after a standby had them.
- **Cause:** `held` noted that the deadline had passed, then visited each lease to set a flag, and trusted that flag. The exception ended the visit, and nothing repeated it.
- **Fix:** `held` changes nothing. It compares the clock with the deadline, and reads the sidecar's last word on the lease. The visit is left to the library's threads, under [the rule for the libraries' threads](../threads-of-the-libraries.md). A call that is interrupted is either sent or undone. The HTTP library takes its lock directly, since an exception just inside a condition's `__enter__` would leave it taken.
- **Cost:** a `doubt` event can come 50 ms after `held` has turned false.
- **Test:** `test_no_lease_is_held_past_the_deadline_whatever_has_failed` and `test_a_signals_handler_may_raise_at_each_step_of_a_call`.

A second exception, within the microseconds in which the first is being undone, can still leave a lease renewed and not held.
