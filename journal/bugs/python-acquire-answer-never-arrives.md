# Python kept a record whose acquire's answer could not reach it

- **Found by** an independent model-run test (`cases/failover/python-acquire-answer-never-arrives`).
- **Showed:** on a path that drops large packets, the session owned a record of 4 KB until its call timed out, which took 60 s.
- **Cause:** the client probed only while a write waited, and its probe had a small answer.
- **Fix:** an acquire that has waited for a second is probed too, with an `echo` that the node sends back. The next owner acts after 5.9 s.
- **Cost:** a new connection each second while an acquire waits. If the path drops large packets, the session loses its other leases too, as one in Go does.
- **Left:** as for a write, a call whose connection alone is dead waits for its timeout.
- **Tests:** `test_an_owner_whose_acquire_is_never_answered_is_replaced`, which failed without the fix, `test_an_acquire_that_is_only_slow_is_no_stall`, and the case.
