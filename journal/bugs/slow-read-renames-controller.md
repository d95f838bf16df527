# A slow read made a controller open its session at another site

- **Found by** an independent model-run test (`cases/moves/slow-read-renames-controller`).
- **Showed:** after one read of a stalled cell, a restarted controller opened at its neighbour, and so lost its failback.
- **Cause:** our [fix for hung nodes](reads-stay-at-hung-node.md) moved the whole client on, though a late answer says nothing against the node.
- **Fix:** reads and watches keep their own choice of node.
- **Cost:** none.
- **Test:** `TestASlowReadKeepsItsWholeTimeAndMovesNoSession` in `client`.
