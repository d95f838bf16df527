# A full heap left a Java controller's leases held

- **Found by** an independent model-run test (`cases/runtimes/java-full-heap-keeps-leases-held`).
- **Showed:** the heap was full for 9 s. 200 of 200 leases were `held()` 15 s later, while a standby had the records.
- **Cause:** as [in Python](python-interrupt-keeps-leases-held.md). The reader, the pulse and the sender also died for good.
- **Fix:** `held()` compares the clock with the deadline, and allocates nothing. The threads follow [the rule for the libraries' threads](../threads-of-the-libraries.md).
- **Cost:** none found.
- **Test:** `FailureTest`, and the case. In four more trials, with two collectors, each program was told of all 20 losses, took its records back and wrote to all of them.
