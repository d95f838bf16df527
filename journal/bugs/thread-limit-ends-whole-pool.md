# A limit on threads ended a whole pool

- **Found by** an independent model-run test (`cases/runtimes/thread-limit-ends-whole-pool`).
- **Showed:** two standbys were granted more records than they could start threads for. Both lost their sessions for good, and 402 of 402 records had no owner.
- **Cause:** the error of starting work's thread ended the reader.
- **Fix:** the lease is kept, the library logs an error, and its work starts when there is a thread. The same goes for an executor that refuses, and for the HTTP library's probes and releases.
- **Cost:** such a record is owned and not served meanwhile. To give it back would only have it dealt to the same standbys again.
- **Test:** the scenario "work gets no thread".
