# A lease under a newly granted prefix was recalled

**Found by** an independent model-run test (`python-new-prefix-recalled`).

**Showed:** a Python program reloaded its `SSLContext` with a certificate that had one more prefix. Every lease that it then took there was recalled within 2 s.

**Cause:** its renewals stayed on a connection from before, and each gave the session the old prefixes back. [The fix in the clients](restart-revives-old-certificate.md) cannot see a context change.

**Fix:** a node takes a session's prefixes from the newest connection that has named it. An older one counts again once that certificate is revoked or has expired. It costs nothing.

**Test:** `TestAnOlderConnectionCountsOnlyOnceTheNewerCertificateIsRevoked`.
