# A name with a slash was booked without limit

- **Found by** an independent model-run test (`cases/placing/slash-in-name-overbooks-host`).
- **Showed:** four tools each held 2 of `nvidia.com/gpu_capacity=2`.
- **Cause:** Go and Python cut a reservation's key at its last slash, and then counted it for nothing.
- **Fix:** they cut at the third, since a home and an escaped host have none. Records that exist count from then on.
- **Cost:** none. A library of 0.6.0 still miscounts such names.
- **Test:** `TestEveryKeyParsesBackToItsHostAndAmounts`, and Python's `test_every_name_and_host_counts`.
