# A machine that was left before 0.6.0 voted on its old mark

- **Found by** the developers by reasoning, and shown by an independent model-run test (`cases/media/machine-left-under-050-votes`).
- **Showed:** about half of the cells lost a write and repeated its fence.
- **Cause:** runs from before 0.6.0 all have number zero, and their random lineages ordered them.
- **Fix:** two such runs have no order. A replica keeps the one that it has learned first, and tells the other to begin again, without a vote.
- **Limit:** a voter that has not run since before the upgrade to 0.6.0 knows neither. To a majority of such voters and the old machine, this is an ordinary upgrade with two voters down.
- **Test:** `TestOfTwoUnnumberedRunsTheOneLearnedFirstStands`.
