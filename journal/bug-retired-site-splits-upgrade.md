# An upgrade misses its successor once the controller's own site is retired (open)

- **Found by** an independent model-run test (`cases/failover/retired-site-splits-upgrade`).
- **Shows:** a controller opens at a neighbour, its dead site is retired, and it is then upgraded. The new process is an ordinary heir, and gets 1 of 10 records, as its capacity says. A standby gets the rest.
- **Cause:** [an earlier fix](bug-away-upgrade-feeds-namesake.md) tells controllers apart by their own site. The old session still has the retired one. The new process knows only an address that the fleet no longer has, so it counts as the neighbour's.
- **Not fixed.** The new session cannot be told from the neighbour's own controller of that name, which the earlier bug gave every record against its capacity. That took only a node's restart, so its fix stays.
  `DrainTo` names a successor outright.
