# A forked worker hid its parent's crash

- **Found by** an independent model-run test (`cases/runtimes/python-worker-hides-crash`).
- **Showed:** a killed program with a pool of processes was replaced after its TTL of 10 s, and not at once.
- **Cause:** the workers kept the socket open, and the sidecar looked at the process only once that had closed.
- **Fix:** it looks every 0.1 s. The standby then had the record after 0.10 s.
- **Cost:** ten system calls a second for each session.
- **Test:** `test_a_forked_child_does_not_hide_its_parents_death`.
