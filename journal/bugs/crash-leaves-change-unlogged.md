# A node's crash left a change out of the audit trail

- **Found by** an independent model-run test (`cases/feeds/crash-leaves-change-unlogged`).
- **Showed:** a node was killed during `SetQuota`. The quota was in force, and no log named it.
- **Cause:** the line was written once the call had returned.
- **Fix:** a line with `outcome=begun` comes before the call, and the outcome follows in a second.
- **Left:** a node never waits for its log's reader, so a line that a stalled reader has not taken dies with the node.
- **Cost:** one more line for each change.
- **Test:** `TestEachChangeHasALineBeforeItTakesEffect`.
