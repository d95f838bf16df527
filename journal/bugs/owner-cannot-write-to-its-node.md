# An owner whose writes could not reach its own node was never replaced

- **Found by** an independent model-run test (`cases/failover/owner-cannot-write-to-its-node`).
- **Showed:** on a path that drops large packets nobody wrote the record for 45 s, and the owner was never in doubt.
- **Cause:** renewals have their own connection, and only the way from the node to the leader was judged.
- **Fix:** after 1 s without an answer the Go client sends a probe behind its requests. If that gets none in 2.4 s while renewals do, it tries one other node and marks its renewals as stalled, which leaves them unproven. The next owner writes after 7.3 s. Python [followed](python-cannot-write-to-its-node.md).
- **Cost:** one probe a second while requests wait. A single request that takes over 7 s to reach the node can cost the leases.
- **Test:** `TestASessionWhoseWritesDoNotReachItsNodeSaysSo` in `client`, and `TestAStalledSessionsRenewalsDoNotKeepItsLeases` in `internal/node/gateway`.
