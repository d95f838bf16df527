# A node's restart brought back a client's former prefixes

**Found by** an independent model-run test (`cases/clients/restart-revives-old-certificate`).

**Showed:** a lease under a prefix that the certificate had gained was recalled when its session moved to another node.

**Cause:** a session has the prefixes of the connection that last named it, and the client still had connections from before the new certificate.
A node cannot tell which of two certificates is the newer.

**Fix:** a Go client closes each connection within a second of a change of its prefixes, and Python's `Identity` reconnects before its next request.

**Cost:** a call in flight at that moment may end as unknown. A renewal with the same prefixes closes no Go connection.

**Test:** `TestNoConnectionOutlivesItsClientsPrefixes`.
