# One late site kept cells of other founders from starting

- **Found by** an independent model-run test (`cases/fleet/late-site-stops-other-cells`).
- **Showed:** in a new fleet whose root already ran, a cell with all its founders did not start, because its region's quorum lacked one.
- **Cause:** [the fix for formatted voters](formatted-voters-refound-cell.md) made it wait for that parent.
- **Fix:** if the parent does not answer, and the root has never seen it led, the cell is new.
- **Cost:** such a cell starts about 3 s late.
- **Test:** `TestACellStartsWhileItsRegionsQuorumLacksAFounder` in `internal/server`.
