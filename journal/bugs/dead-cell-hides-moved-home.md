# A dead cell hid a home that had left it

- **Found by** an independent model-run test, as what [an earlier fix](recovery-hides-moved-home.md) left (`cases/restore/dead-cell-hides-moved-home`).
- **Showed:** a home moved while its new region's quorum was down, and its old cell then died. A node that had restarted refused its records, though their cell was whole.
- **Cause:** only the old cell knew where the home had gone. It also forgets that when it refuses the home's return, with the same result.
- **Fix:** when a home's requests have waited 3 s for a cell that has no leader or denies the home, the node asks every cell which homes it serves. Requests that wait for a silent cell now follow the node's table when that changes,
  so a read no longer waits out its 14 s at a cell that has been recovered meanwhile. An operation that may have applied stays where it was sent.
- **Not chosen:** noting the move in another parent's map. That fails when both parents are down, and a cell must need none.
- **Cost:** while a cell is down, each node that waits for it reads every other cell's statistics once a minute. A swamped node does not. This was not measured on a large fleet.
- **Tests:** the case, and `TestAHomeIsFoundThoughItsOldCellSendsNobodyOn`.
