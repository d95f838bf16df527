# Members of 0.6.0 dropped the flag for unknown room

- **Found by** an independent model-run test (`cases/placing/old-members-drop-unknown-room`).
- **Showed:** with one site upgraded, and the cell of its host's reservations cut off, 120 of 120 answers for `cores_left` lacked the host and were not flagged. A fleet of either release alone answers rightly.
- **Breaks:** promise 4, during a rolling upgrade.
- **Cause:** `addLeft` in `node/search/reserved.go` removes `NAME_left`, and only the batch's `left_unknown` says so. Nodes of 0.6.0 drop that field.
- **Fix:** such a batch is always sent as `partial`, and `left_unknown` now says that this is the only reason. A node that knows the field narrows the flag to queries for room. No format is consulted.
- **Cost:** where the batch passes a node of 0.6.0, every query that covers the site is flagged meanwhile.
- **Test:** `TestUnknownRoomFlagsASiteAtNodesThatDropItsField`.
- **Changed case:** it gave no verdict with this fix, since its set-up wanted a complete answer to another query. It now wants that answer to have the host, and to be complete only in the control. Its verdict is unchanged.
