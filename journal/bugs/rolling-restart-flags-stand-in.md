# A rolling restart flagged a stand-in for good

- **Found by** an independent model-run test (`cases/search/rolling-restart-flags-stand-in`).
- **Showed:** with agents of 0.4.0, every answer was flagged though it had all six hosts.
- **Cause:** the restarted stand-in waited for its guests, whose one attempt to retire had failed while it was down.
- **Fix, cost and test:** see [the roll](guests-pass-for-cut-hosts.md).
