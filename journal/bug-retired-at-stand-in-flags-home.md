# Hosts that retired at a stand-in flagged their own site for good

- **Found by** an independent model-run test (`cases/search/retired-at-stand-in-flags-home`).
- **Showed:** 20 of 20 answers were flagged, 40 s after the site had come back.
- **Cause:** nothing told the restarted site that its hosts had moved.
- **Fix, cost and test:** see [the roll](bug-guests-pass-for-cut-hosts.md).
