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
- **Shown to be unavoidable.** Take a record that is dealt, and whose grant is still on its way when the narrower certificate is first used. Until then the run is the same as one in which no certificate changes, where the deal is owed within 15 s.
  So every correct system makes that grant, and the session then owns a record outside its certificate until it has given it back. `TestAGrantDealtBeforeANarrowedCertificateIsFirstUsedComesEmptyToo` plays this, and the session sees just what it sees in the known issue.
  The rest of the window, until the cell has the declaration, is one commit after the first renewal. No user of the libraries can tell it from the first, since they connect anew by themselves and no call marks that moment.
  To close it for raw clients, `OpenSession` would have to wait for every cell of the session. One without a majority would then cost it its leases in all others, and a wait that gives up leaves the window.
- **A rule that prefixes never narrow** was [tried and rejected](../facts-in-the-cell.md#a-narrowed-certificate).
- **Cost:** a controller whose work takes over 5 s to stop after a narrowing loses those leases, and their records wait a TTL and 2 s.
- **Test:** `TestLeasesThatAreKeptOutsideACertificateAreReclaimed` and `TestAHomeThatArrivesHeedsCertificatesThatNarrowedOnItsWay` in `internal/core/lease`, and the case. `TestAGrantDealtBeforeACellHearsOfANarrowedCertificateComesEmpty` in `internal/node/gateway` holds the window open, and shows what is left.
