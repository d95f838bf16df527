# A report within the limits was refused, with its whole call

- **Found by** an independent model-run test (`cases/placing/offered-host-hides-its-site`).
- **Showed:** one report of 30 names, three of them capacities, hid all 11 hosts of a collector.
- **Cause:** the node checked the limits again after it had added `NAME_left`. `NewHost`, and so the sidecar, would have refused such a host too.
- **Fix:** what the node adds counts towards no limit.
- **Cost:** a stored report can be almost twice the limit.
- **Test:** `TestWhatTheNodeAddsToAReportCountsTowardsNoLimit`.
