# Hosts that retired at a stand-in flagged their own site for good

- **Found by** an independent model-run test (`cases/search/retired-at-stand-in-flags-home`).
- **Showed:** 20 of 20 answers were flagged, 40 s after the site had come back.
- **Cause:** nothing told the restarted site that its hosts had moved.
- **Fix, cost and test:** see [the roll](guests-pass-for-cut-hosts.md).

The case later failed now and then. Members dated a host's coming by the stand-in's previous batch, which can be older than the home's last roll, and the case's hosts retire before a later batch settles it.
That happened in 29 of 100 simulated runs, with no load. A roll now lists the hosts that arrived in the last 5 s, with the age of their oldest report, at 8 bytes each.
The test is `TestHostsThatRetireAsSoonAsTheyAreFoundAtTheirStandInAreNotAwaited`. A host that retires before any batch of its stand-in has reached a member needs a [farewell](late-home-awaits-retired-hosts.md).
