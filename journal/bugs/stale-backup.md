# Old maps left a region out of a backup

Found by an independent model-run test, `cases/fleet/stale-backup`.

**Showed.** Through a node that had lost UDP, with the root down, a backup exited 0 without a region that had been added since.

**Cause.** The error of reading the directories was dropped, and the cached maps passed for the list of all cells. A wrong route corrects itself by a redirect, but a cell that is left out says nothing.

**Fix.** One function, `mapcache.Client.Current`, gives every fleet-wide call its scope. It reads the directories. Refusing when one is down would have been simplest, but that is when a backup is needed most. So before a cell gets its first home, most voters of a cell that has homes already must save the maps that list it (`Publish`). Without a parent, `Current` swaps maps over TCP with a majority of every cell's voters, and goes on with the cells that it learns of. If that fails too the call is refused; a salvage goes on, warns, and is marked partial. A region does nothing until the root has recorded its founding, so one that is being created need not answer.

Asking a majority of sites, with no such record, was considered and dropped: a split can put a parent and a new cell on one side, and the majorities of all old cells on the other.

What remains: the record is in nodes' caches, not in a log. It is lost if the witnessing cell's voters are replaced by sites that never got those maps, by datagram or by TCP, and a parent is down as well.

**Cost.** A read of each directory for each backup. Without a parent, 2 s more and a connection to each voter. A cell's first home waits for one other cell.

**Test.** `TestAStaleNodeFindsEveryHomeOrRefuses`.
