# Members of 0.6.0 dropped the flag for unknown room

**Open.**

- **Found by** an independent model-run test (`cases/placing/old-members-drop-unknown-room`).
- **Showed:** with one site upgraded, and the cell of its host's reservations cut off, 120 of 120 answers for `cores_left` lacked the host and were not flagged. A fleet of either release alone answers rightly.
- **Breaks:** promise 4, during a rolling upgrade.
- **Cause:** `addLeft` in `node/search/reserved.go` removes `NAME_left`, and only the batch's `left_unknown` says so. Nodes of 0.6.0 drop that field.
