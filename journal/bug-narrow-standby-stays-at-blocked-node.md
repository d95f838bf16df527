# A standby with a narrow certificate stayed at a node that had lost TCP

- **Found by** an independent model-run test (`cases/failover/narrow-standby-stays-at-blocked-node`).
- **Showed:** with the prefix `*/radios/`, it had the record after 16.6 to 16.9 s, although its second node was healthy.
- **Cause:** a session [compares two nodes by a read](bug-owner-stays-at-blocked-node.md). One that held nothing read a key at its own site, which the certificate did not cover.
  The blocked node denied that without asking a cell, and so seemed to serve. A session could return to such a node for the same reason.
- **Fix:** `OpenSession` answers with a `readable_key`, which the node derives from the caller's prefixes, and the Go client reads that.
- **Cost:** one more field in the API.
- **Left:** the key may lie in another cell than the blocked one. If that cell is dead, or the node reaches it, the session leaves only after 10 s without a confirmation.
- **Tests:** `TestAStandbyThatMayNotReadItsSitesHomeLeavesABlockedNode` in `client`, and `TestASessionIsToldOfAKeyThatItMayRead` in `internal/node/gateway`.
