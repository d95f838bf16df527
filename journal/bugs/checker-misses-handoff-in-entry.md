# The simulator's checker missed a handoff earlier in the same entry

- **Seen:** seed 1101 of 8,000 at `696c6067` broke "a move carries the grants and drains that are under way".
- **Wrong guess:** that a thaw in the same entry had hidden the outcome.
- **Cause:** the entry first handed `m/3` to another controller, and then released its bundle's mate `m/2` as unseen. The cell passed the mate to the handoff's target, as it must.
  The checker learns that a record is recalled at the end of an entry, and made up for that only for revokes. So it demanded that the mate be granted to its old owner again.
- **Fix:** it follows a handoff's recall as it does a revoke's. In separate entries it already excused just this. The planted bug `dropsGrants` is still caught.
