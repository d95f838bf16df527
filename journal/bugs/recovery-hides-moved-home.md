# A recovery hid a home that had moved away

- **Found by** an independent model-run test (`cases/restore/recovery-hides-moved-home`).
- **Showed:** a home moved to a cell whose region quorum was down. After its old cell was recovered, reads were refused although its new cell was whole.
- **Cause:** the old cell was the only one that sent callers on.
- **Fix:** a retirement lists the homes that its survey found elsewhere than the maps say, and nodes route by that too.
- **Cost:** an entry in the root's map for each such home.
- **Left:** until the old cell is recovered, or that quorum returns, a node that has restarted could not find the home. [It now asks every cell](dead-cell-hides-moved-home.md).
- **Test:** `TestARetiredCellLeavesWordOfTheHomesThatLeftIt`.
