# Close and Drain asked a node that did not have the session

- **Found by** an independent model-run test (`cases/clients/close-asks-wrong-node`).
- **Showed:** `Close` failed after 14 s; `Drain` failed, or returned at once with nothing moved.
- **Cause:** both went to the client's current node.
- **Fix:** they go to the node of the session's link.
- **Cost:** none.
- **Test:** `TestASessionClosesAtItsOwnNode` in `client`.
