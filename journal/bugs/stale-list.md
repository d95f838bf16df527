# A list and a drain through a node with old maps left out new homes

Found by an independent model-run test, `cases/fleet/stale-list`.

**Showed.** A node was stopped while a region was added, and asked as soon as it was ready. The list lacked a record, and `drain` said "drained" of a controller that still held it.

**Cause.** Both walked the cached route table.

**Fix.** A list of several homes first reads the root, which names every home, and the region of any that has no cell yet. A drain by name reads every directory. Without a parent both [ask the cells](stale-backup.md). If that fails the list is refused, and the drain reaches the cells that it knows and reports an unknown outcome.

**Cost.** A round trip to the root for such a list's first page. Later pages carry a digest of the homes, and ask again only at a node that knows others. A list of one home needs no parent, as before.

**Test.** `TestAStaleNodeFindsEveryHomeOrRefuses`, `TestANodeWithoutMapsAnswersForNoFleet`.
