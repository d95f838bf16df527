# Retiring both keepers of the rolls flagged healthy sites for good

- **Found by** an independent model-run test (`search/retired-live-keepers-flag-for-good`).
- **Showed:** with no fault, the two members of a region's first group, which had no hosts, were retired within a second. Up to three sites then awaited a host with no ID, and every answer was flagged.
- **Cause:** [an earlier fix](bug-retired-keepers-hide-cut-hosts.md) took keepers that had left the fleet for lost, though they were up. No other node knew what hosts they had.
