# Python's `reserve` returned a lease that had ended

- **Found by** a model-made reading of the code, and shown on a real cluster by closing the session during the call.
- **Cause:** `reserve` over HTTP makes its record, and then reads the others. It did not look at the lease again, so it reported success with nothing reserved. The lease itself said `lost`.
- **Fix:** it raises `Refused` if the lease has ended or been recalled by then, as Go and the sidecar do.
- **Cost:** none.
- **Test:** `test_a_reservation_that_ends_while_it_is_checked_is_refused`.
