# A large bundle evicted its heir behind the sidecar

- **Found by** an independent model-run test (`cases/runtimes/large-bundle-evicts-sidecar-heir`).
- **Showed:** a Python standby that inherited 1,000 values of 256 KiB lost all its leases two to four times, and held them after 11 to over 24 s.
- **Cause:** the bundle was one line, encoded under the lock that signs of life need. The program showed no life while it read that either.
- **Fix:** over 1 MiB, the values go ahead one by one, outside the lock and only as fast as the program reads. Deadlines pass between them. The standby then lost nothing, and held the bundle after 3.4 s.
- **Cost:** the session's later grants and recalls wait behind the bundle, as they did.
- **Test:** `TestProtocol/large-bundle`.
