# A retired site's hosts were awaited nowhere

- **Found by** an independent model-run test (`search/retired-site-hides-moving-hosts`, `search/retired-stand-in-hides-cut-hosts`, `search/blip-hides-retirement-from-site`).
- **Showed:** for up to 1 s after `admin retire-site`, unflagged answers lacked hosts that were moving to their second address. Guests that were cut off from their own site were lacking in 55 of 55. So were, for 12 s, the hosts of a node that had missed its retirement.
- **Cause:** a site's roll went with it, and nothing covered its hosts.
- **Fix:** the members that keep the roll put its hosts on their own, until any site hears them. A node that sees a site leave flags answers for 8 s, which covers the members' earlier batches and a host's usual move.
- **Cost:** the 8 s. If the hosts are dead or have no other address, about three sites are flagged until `kestrel report --forget-silent` at each. Retiring a dead site used to end its flag.
- **Test:** the cases, `TestTheHostsOfARetiredSiteAreAwaitedUntilTheyAreHeard` and `TestTheRosterCanChange`. That used to require a complete answer 2 s after a site with live hosts had left, which was the bug. It now requires the flag then, and a complete answer at 8.5 s once they are declared gone.

A first version awaited only hosts whose reporters had used another site. But a site that is dead looks like one that is cut off and goes on taking reports.

**What is left:** a retired region leaves no member to await its hosts, and no member knows those that joined a site after it was cut off or, if it has restarted since, any of a dead site's.
The simulator shows each: `TestTheHostsOfARetiredRegionAreStillForgotten`, `TestHostsThatJoinACutOffSiteAreStillForgottenWhenItIsRetired` and `TestADeadSitesHostsAreStillForgottenIfMembersRestartBeforeItIsRetired`.

The rolls have since gone, and what was left here with them: see [the inventory](../search-inventory.md).
