# A cut-off host was hidden for a moment as it came home

- **Found by** an independent model-run test (`search/return-home-hides-cut-hosts`).
- **Showed:** after 14 of 36 cuts, unflagged answers lacked a running host for 0.4 to 0.7 s.
- **Cause:** the host was cut off at its stand-in, reached its own node, and retired at the stand-in. That ended the flag at once, while answers still went by its own site's batch from before the return.
- **Fix:** a site stays flagged for 3 s after it retires a host of which it has no recent report, as it does when it learns that one has moved. It makes a batch as soon as such a time ends.
- **Cost:** `Retire` of a silent host ends its flag 3 s later.
- **Test:** the case, and `TestHostsThatWereCutOffAtAStandInAreNotHiddenAsTheyComeHome`.
