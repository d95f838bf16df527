# `hold` kept a record that was handed to it in another cell

- **Found by** an independent model-run test (`cases/clients/hold-keeps-stray-of-other-cell`).
- **Showed:** `hold` owned the record for good, and the standby of its pool got nothing.
- **Cause:** `Lease.Deadline` was zero until the lease's cell had confirmed a renewal. Zero is documented to mean that the lease has ended, so `hold` did not give it back.
  In the same way, `Request` did not tell the cell to keep such a lease from failing back.
- **Fix:** that deadline is a time in the past, and not zero.
- **Cost:** none.
- **Tests:** the case, and `TestALeaseThatAwaitsItsFirstConfirmationHasADeadline`.
