# Clients went on trusting a revoked node

**Found by** two independent model-run tests (`cases/assumptions/client-trusts-revoked-node`).

**Showed:** a node with a revoked key, run as a cluster of its own at an address of a controller's list, granted a held record and acknowledged a write.

**Cause:** only nodes read `ca.crl`. Neither Go's nor Python's TLS checks revocation by itself.

**Fix:** every identity is issued with the list. A Go client checks each handshake against it, and each open connection once a second; the commands and the agent are Go clients.
Python gains `kestrel.Identity`, which checks each request and each line of an answer. It reads the serial numbers itself: OpenSSL wants a list from each certificate's own authority,
and while that is being replaced only the new one can sign. A client does not verify the list's signature, since the list can only take trust away and lies beside `ca.crt`.
The authority's files are now also synced with their folder, so that a power cut undoes no revocation.

**Cost:** four `stat` calls a second for each connection. The operator must copy the list to clients, and a program with its own TLS set-up is not covered.

**Tests:** `TestClientLeavesARevokedNode`, `TestEveryClientLeavesARevokedNode`, `python/test_identity.py`.
