# Retiring both keepers of the rolls flagged healthy sites for good

- **Found by** an independent model-run test (`search/retired-live-keepers-flag-for-good`).
- **Showed:** with no fault, the two members of a region's first group, which had no hosts, were retired within a second. Up to three sites then awaited a host with no ID, and every answer was flagged.
- **Cause:** [an earlier fix](retired-keepers-hide-cut-hosts.md) took keepers that had left the fleet for lost, though they were up. No other node knew what hosts they had.
- **Fix:** a site that is drained or retiring sends every candidate of the first group a *bequest*: its hosts, and those of silent sites whose rolls it keeps. If no keeper answers, stand-ins await those hosts in place of the nameless one.
- **Cost:** such a site sends up to 12 more messages about once a second, and after each change of its roll. Each has 8 bytes a host.
- **Test:** the case, and `TestKeepersThatAreRetiredWhileUpLeaveOnlyTheirHostsAwaited`.

Pinging the keepers sooner would not cover two that leave at once. Trusting a keeper that was lately up would forget the hosts that have no other address.

**What is left,** from reading: a site that was not drained first may leave before it has sent a bequest, and one that has just restarted sends none until it has recalled its roll. The nameless host is then awaited as before.
