# An upgrade misses its successor once the controller's own site is retired

- **Found by** an independent model-run test (`cases/failover/retired-site-splits-upgrade`).
- **Showed:** a controller opens at a neighbour, its dead site is retired, and it is then upgraded. The new process is an ordinary heir, and gets 1 of 10 records, as its capacity says. A standby gets the rest.
- **Cause:** [an earlier fix](away-upgrade-feeds-namesake.md) tells controllers apart by their own site. The old session still has the retired one. The new process knows only an address that the fleet no longer has, so it counts as the neighbour's.
- **A wrong guess** was that the new session cannot be told from the neighbour's own controller of that name. It names the retired site's address, which the neighbour's does not. The node threw that away when it found no such site.
- **Fix:** a session's description keeps its own node's address, as the topology had it when the session opened. A session of the same name and address is a successor, in the node and in the cell, and comes before a namesake that only shares the site.
  This also covers the commoner case: a session that opened at its own site, and was carried away when that died.
- **A regression** of the first fix: controllers at two sites that both list `127.0.0.1` first passed for one (`failover/alias-makes-namesake-successor`). One of the two addresses must now have come from the topology.
- **Not chosen:** to keep retired sites' addresses in the maps, and give the new session the retired site as its own. Nothing fails back to a site that is off duty, so that controller would never have had a failback again.
  Nor to look for a live session with that address as the new one opens, which is a guess that depends on the order of the two.
- **Not covered** at first: [a library before 0.6.0 that changes nodes after the retirement](old-library-loses-retired-address.md).
- **Cost:** one field in the API's answer, and about 20 bytes in each acquire and attach.
- **Test:** the case, in which the new process now gets 10 of 10 records, and `TestAnUpgradeFindsItsSuccessorAfterItsSiteHasBeenRetired`.
