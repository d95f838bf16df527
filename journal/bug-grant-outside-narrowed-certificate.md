# A cell can deal a record to an heir whose certificate no longer covers it

- **Found by** the developers, as a rare failure of `TestASessionFollowsItsNarrowedCertificate`.
- **Showed:** just after a session had come back with a narrower certificate, it was briefly the owner of a record outside it.
- **Cause:** the cell goes by the old prefixes and offer until the node's declaration applies, and the node declares when the session renews there.
- **Not fixed.** The node passes such a grant on recalled and without its value, and the Go client gives it straight back. The record's next owner waits for that. A node that held back its own offer would not help, since the old one stands.
- **Why it stays:** a cell can decide a deal in the instant before a node first sees the new certificate, and nothing that the node sends can overtake that. To close the window, `OpenSession` would have to wait for a majority of each of the session's cells, so that one dead cell would cost a carried session its leases in all the others. No code was tried for that.
- **Test:** `TestAGrantDealtBeforeACellHearsOfANarrowedCertificateComesEmpty` holds the window open, and the test above checks every grant that is pushed.
