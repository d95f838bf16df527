# An owner stayed at a node that had lost TCP

- **Found by** an independent model-run test (`cases/failover/owner-stays-at-blocked-node`).
- **Showed:** it lost its lease after 7.3 s, although its second node was healthy.
- **Cause:** the client left a node only for late renewals, and these were confirmed until the voters distrusted them.
- **Fix:** when its node says that it is blocked, the client reads one of its keys through both, and moves if only the other serves.
- **Cost:** two reads for each try, at most one try in 0.8 s, and a pause that doubles up to 8 s after each round of the nodes.
- **Test:** `TestABlockedNodeIsLeftOnlyForOneThatServes` in `client`.
