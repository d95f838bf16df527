# A standby with a narrow certificate stayed at a node that had lost TCP

- **Found by** an independent model-run test (`cases/failover/narrow-standby-stays-at-blocked-node`).
- **Showed:** with the prefix `*/radios/`, it had the record after 16.6 to 16.9 s, although its second node was healthy.
- **Cause:** a session [compares two nodes by a read](owner-stays-at-blocked-node.md). One that held nothing read a key at its own site, which the certificate did not cover.
  The blocked node denied that without asking a cell, and so seemed to serve. A session could return to such a node for the same reason.
- **Fix:** `OpenSession` answers with a `readable_key`, which the node derives from the caller's prefixes, and the Go client reads that.
- **Cost:** one more field in the API.
- **A gap in it,** noted by the developers: the key could lie in another cell than the blocked one. If that cell was dead, or the node reached it, the session stayed.
  A session now has both nodes read from each blocked cell in turn (`probe_cell` in `Get`). It does not move to a node that misses the cell of a record that it holds, nor return to one that still misses the cell that it left for.
  That costs one more field, and a probe and up to two reads for each comparison. A node that does not know the cell goes by the key.
  It was shown only with scripted nodes: `TestNodesAreComparedByTheCellThatIsBlocked` failed before. `TestAProbeReadsFromItsCellAndNotTheKeys` covers the node.
- **Tests:** `TestAStandbyThatMayNotReadItsSitesHomeLeavesABlockedNode` in `client`, and `TestASessionIsToldOfAKeyThatItMayRead` in `internal/node/gateway`.
