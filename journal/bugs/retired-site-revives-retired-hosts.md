# Retiring a dead site brings back hosts that had retired

This is open. It gives needless flags, and no wrong answer.

- **Found by** an independent model-run test (`search/retired-site-revives-retired-hosts`, expected to fail).
- **Showed:** a site died, and its hosts went on at a stand-in in another region and later retired there. Once the dead site was retired, two healthy sites awaited the hosts, and 20 of 20 answers were flagged.
- **Cause:** the members that kept the dead site's roll [await its hosts](retired-stand-in-hides-cut-hosts.md). Only their own shard strikes hosts from that roll, and the stand-in drops its farewells when their site leaves the fleet.
- **Way out:** `kestrel report --forget-silent` at each site that `gaps` names.

No fix was built. Sending the farewells to the members is not enough. A farewell may end a wait only if the host's last call at its site was an earlier one, and members' copies of a roll have no order of calls.
Without that, a host that retired at the stand-in, came home and was then cut off would be hidden with no flag. A fix needs each host's order in the roll of every batch.

A site that is up does the same (`search/retired-live-site-awaits-retired-hosts`, expected to fail). Its five agents moved to another region and stopped there 5 s later, and 20 of 20 answers were flagged.
The members first ask other shards for the hosts after 15 s, and by then no site hears them.

The rolls have since gone, and what was left here with them: see [the inventory](../search-inventory.md).
