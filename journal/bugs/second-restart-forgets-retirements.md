# A second restart forgot who had retired since the first

- **Found by** an independent model-run test (`cases/search/second-restart-forgets-retirements`).
- **Showed:** 20 of 20 answers were flagged, 35 s later.
- **Cause:** a restarted site sent no roll for 15 s, so members kept the one from before the retirements.
- **Fix, cost and test:** see [the roll](guests-pass-for-cut-hosts.md).
