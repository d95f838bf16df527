# Two dark neighbours cost a healthy owner its lease

- **Found by** an independent model-run test (`cases/failover/dead-neighbours-evict`), and `cases/fleet/added-sites-strand-sessions`.
- **Showed:** when its own node hung, the record moved after 1.7 s, with three nodes of the region working.
- **Cause:** a node named the three sites before it, running or not, and the client gave each 0.7 s in turn.
- **Fix:** the client calls the next after 0.1 s and takes the first that answers. A node also names the voters of its own cell in its region, which repair keeps alive.
- **Cost:** up to five openings for one guest. They are up to 0.7 s apart once nodes have been slow.
- **Test:** `TestSilentNeighboursDoNotHoldUpOneThatWorks` in `client`.
