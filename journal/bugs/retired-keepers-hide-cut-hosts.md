# Hosts were forgotten when their site was retired with the keepers of its roll

- **Found by** an independent model-run test (`search/retired-keepers-hide-cut-hosts`).
- **Showed:** three of a region's five sites, among them both usual members of the first group, were cut off and retired. After the 8 s of flags, every answer lacked five live hosts with no flag.
- **Cause:** only [a member that had the site's roll](retired-stand-in-hides-cut-hosts.md) awaited its hosts, and none was left.
- **Fix:** a candidate of that group that has no copy of the roll asks the usual members for a sign of life. If none that is still in the fleet answers within 5 s, and the node then serves the group, it awaits a lost host with no ID.
- **Cost:** the stand-ins' sites are flagged until `kestrel report --forget-silent` at each, even if the retired site had no hosts or the members return.
- **Test:** the case, `TestHostsAreAwaitedThoughEveryKeeperOfTheirRollIsRetiredToo`, and against needless flags `TestANodeThatWasCutOffLeavesARetiredSiteToItsKeepers`.

**What is left,** from reading: a node that has restarted and not yet recalled its own roll does none of this, since it may only be catching up from an old topology file. A restart in the 5 s also ends it.
So the hosts are still forgotten if every stand-in has restarted since the members were lost.
