# A cell can deal a record to an heir whose certificate no longer covers it

- **Found by** the developers, as a rare failure of `TestASessionFollowsItsNarrowedCertificate`.
- **Showed:** just after a session had come back with a narrower certificate, it was briefly the owner of a record outside it.
- **Cause:** the cell goes by the old prefixes and offer until the node's declaration applies, and the node declares when the session renews there.
- **Fixed: a session could keep such a record for good,** like any that it had held before, by ignoring the recall (`cases/clients/narrowed-session-keeps-lease`). After 5 s its node now has the cell withdraw what is left, with its bundle, and ends those leases a TTL and 2 s later.
  A home that was moving while the certificate changed also kept the session's leases and places in queues; they are now checked as it arrives.
- **Not fixed: the grant itself.** The node passes it on recalled and without its value, its writes are denied, and the libraries give it straight back. The record's next owner waits for that.
- **Why no fix is possible:** a cell can decide a deal in the instant before any node sees the new certificate, so making `OpenSession` wait for the cells would only move the window. Nor can the node hide the grant and end it at once. The client may have had it on its earlier connection and believe in it, so it must be told, and given time to stop.
- **Looked at again,** with nothing changed. The new node cannot tell a grant that the old node has delivered from one that it has not, since the client's cursor may be older than that delivery. So it has three choices.
  To end the lease at once would allow two believers. To hide and withdraw it would keep the record from its next owner for a TTL and 2 s. What is left is to pass it on recalled.
  That gives away the fence, and a key that the wider certificate covered. The narrower one can neither read nor write the record.
- **Cost:** a controller whose work takes over 5 s to stop after a narrowing loses those leases, and their records wait a TTL and 2 s.
- **Test:** `TestLeasesThatAreKeptOutsideACertificateAreReclaimed` and `TestAHomeThatArrivesHeedsCertificatesThatNarrowedOnItsWay` in `internal/core/lease`, and the case. `TestAGrantDealtBeforeACellHearsOfANarrowedCertificateComesEmpty` in `internal/node/gateway` holds the window open, and shows what is left.
