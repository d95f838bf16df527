# An heir that missed its grant started its time anew at a neighbour

- **Found by** an independent model-run test (`cases/failover/cut-standby-starts-anew-at-neighbour`).
- **Showed:** one standby, at a site whose link drops large packets, kept a record for 13 to 17 s without hearing of it.
- **Cause:** when its node called the way cut, the session compared nodes by a small read, and moved. The neighbour's way was well, so the session had to find the fault again by itself.
- **Fix:** a session that holds nothing in the blocked cell, or is owed events by it, moves only to a node that echoes 2 KiB. A node now echoes for a controller that has no session there, and while it is blocked says how far the events go that it awaits itself.
- **Cost:** one echo for each comparison. If it does not cross, it blocks the client's connection to that neighbour.
- **Test:** `TestAnHeirDoesNotLeaveABlockedNodeForOneThatNoGrantCouldComeFrom`, which failed without the fix, and the case.
- **Open:** the case then failed in 2 of 7 runs, with 16.1 and 16.5 s; the others took 12.6 to 13.5 s. In both the grant did arrive, 3.5 s late, and the heir began to work.
  Its first write then had the usual 7 s to be found cut off. By reading, the late grant came from the site's own replica, and ended the node's doubt about its way. Since a node [asks about late events sooner](cut-waiters-fail-one-by-one.md), 1 of 9 runs has failed in that way, and the others took 10.7 to 13.0 s.
