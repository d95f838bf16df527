# Text was read as a number, and mistakes passed in silence

- **Found by** an independent model-run test (`cases/runtimes/typed-labels-pass-for-numbers`).
- **Showed:** `zone=1b` became one byte, and one SIM number matched three hosts. `ram_total > 50%` meant 50 bytes, `ram_capacity=128Gi` became a label, and a certificate for `nyc/*` covered nothing of use.
- **Cause:** one lenient parser served both where a number is required and where text may stand. Only the topology gave names a unit.
- **Fix:** where text may stand, `1b` and 20 digits or more are text. `128Gi` and a shorter whole number past 2^53 are errors. `reserve_in` is always a label. Queries know the units of the agent's sizes. `cert issue` and `admin quota` refuse prefixes that look like patterns or lists.
- **Cost:** such values and queries must be rewritten. `1B`, `012` and `1.10` are still numbers, as documented.
- **Test:** `TestTextStaysTextAndWhatIsAmbiguousIsRefused`, `TestMatching` and `TestAPrefixIsNeitherAPatternNorAList`.
