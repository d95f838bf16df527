# An old library's upgrade missed its successor after a retirement

- **Found by** the developers, by reading. It was not shown on processes.
- **Showed:** a session's site was retired, and the session then changed nodes. When it closed, its records went to the pool, and not to the controller's new process.
- **Cause:** the two know each other by [their own node's address](retired-site-splits-upgrade.md). A library before 0.6.0 does not send that as it carries a session, and the topology no longer had it.
- **Fix:** the session's cells still have it. They give it in the answer to an attach that lacks it, which each new node sends at the session's first renewal *(format 7)*.
- **Cost:** one more attach in each cell for such a session. One that is in no cell from before the retirement, or closes before that answer, still has no address, and its records go to the pool.
- **Test:** `TestASessionThatLosesItsRetiredSitesAddressOnTheWayFindsItsSuccessor`, which fails without the fix.
