# A list waited for every empty home

- **Found by** an independent model-run test (`cases/ageing/list-waits-for-empty-homes`).
- **Showed:** ten records beside 3,200 empty homes took 43 s with values, and 8 s by owner.
- **Cause:** one read for each home, in waves that each took a round trip.
- **Fix:** [one read for each cell](../lists-by-cell.md). Each form now takes 0.5 s.
- **Tests:** the case, `TestAListAsksByCellAndNotByHome` and `TestAListOfManyHomesHasEachRecordOnceAndInOrder`.
