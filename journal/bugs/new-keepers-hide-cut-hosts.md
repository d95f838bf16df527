# A cut-off site's hosts were forgotten once its roll had new keepers

- **Found by** an independent model-run test (`search/new-keepers-hide-cut-hosts`).
- **Showed:** a site was cut off with five hosts. Another was retired, which gave the first group other members. When the first was retired 45 s later, 51 of 76 answers lacked the hosts with no flag.
- **Cause:** the old member dropped its rolls with its membership. The new ones answered each other's ping, so each took the other to have the roll.
- **Fix:** a member that lets go sends the usual members its copies of silent sites' rolls. They keep those of which they have none.
- **Cost:** one message for each silent site and usual member, whenever a member lets go.
- **Test:** the case, and `TestACutOffSitesHostsAreAwaitedThoughItsRollHasHadNewKeepers`.

**What is left,** from reading: the rolls are sent once, with no receipt. The hosts are still forgotten if that message is lost, if the group's ranges or the site's shard change,
or if the old keepers are all down or retired before they let go, which takes 15 s, and no [bequest](retired-live-keepers-flag-for-good.md) of theirs is used.

The rolls have since gone, and what was left here with them: see [the inventory](../search-inventory.md).
