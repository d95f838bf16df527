# A founder that was away counted as a lost disk

- **Found by** an independent model-run test (`cases/history/absent-founder-counts-as-lost`).
- **Shows:** a site dies just before a new cell is made on it, and a home moves there. Before that voter is replaced, two others get empty or old disks. With all five running, the cell has no leader, and `admin vouch` does nothing.
  No answer is wrong, and the plan of `admin recover-cell` has the record.
- **Cause:** four of five founders may start a cell, and it is put to use at once. A recovery election wants state on half of the voters, and the founder that never had any is a third empty disk.
- **Fix:** [a new group is used only once all its voters have it](../founding-on-named-disks.md). We had thought that this needed a further state in the maps, but a parent can ask for other voters while the group is still being created.
- **Why it stayed open in 0.5.0:** The election's refusal is what keeps writes safe, so the cell would have to stay unused until every voter has state.
  But the parent ends a cell's creation with the same entry that lets it replace a voter, and founders take their first state from that entry's voters.
