# A stopping region stranded its sessions

- **Found by** an independent model-run test (`cases/promises/stopping-region-strands-sessions`).
- **Showed:** all nodes of a region got SIGTERM together. Controllers that listed several of them lost 9 of 9 records, though they could reach the other regions.
- **Cause:** that of [the second address](second-address-ignores-refuge.md), found separately.
- **Fix:** as there.
- **Cost:** as there.
- **Test:** `TestASecondListedAddressDoesNotHideWhatNodesAdvise`.
