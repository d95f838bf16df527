# A late push from a home's old cell revives a grant

- **Found by** an independent model-run test.
- **Shows:** a record is handed over just before its home moves. The receiver got it from the new cell and handed it on. It was then granted the old fence, and believed for 0.85 s beside the owner.
- **Cause:** the library shunned a fence that it had given back for one TTL. The old cell's push can be later than that, and its confirmations go on.
- **Fix:** a session remembers the highest epoch and fence that it has seen in each home that has moved. It ignores a grant of a lower epoch whose fence is no higher. No timer is involved.
- **Cost:** a few dozen bytes for each such home.
- **Rejected:** the epoch alone, since a restored cluster may start those again.
- **Tests:** `TestTheOldCellsLatePushRevivesNoGrant`.
