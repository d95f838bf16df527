# A retired cell served again

Found by an independent model-run test, `cases/restore/retired-cell-serves-again`.

**Showed.** Its five sites had lost power, and returned after the recovery. For about a second the cell gave old values, took writes under old fences, and granted a record that had an owner.

**Cause.** Replicas started on the word of cached maps, and their election raced the gossip.

**Fix.** A starting node's replicas hear nothing until it has swapped maps with a site that has been running, or with most of the root's voters. A retirement is saved at once. A restart must need no parent, so after 2 s the node goes on without. A returning majority that reaches nobody else is like one that was never stopped: it cannot know.

**Cost.** A restarted voter takes part one connection later; after a power cut of all sites, up to 2 s later.

**Test.** `TestAStartingNodeAsksUntilItsMapsAreCurrent`.

**Why no rule closes the rest.** A majority of the voters starts, and reaches no site that knows of a recovery. In one history there was none, and the third promise demands a grant. In another there was, and the first forbids it.
Their disks and their messages are the same in both. To wait for the root would stop cells in ordinary faults, where the root has no part, and would not stop a majority that ran all along.
So the choice lies with the one who retires the cell. The plan says so, and the promises assume it.
