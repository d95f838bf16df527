# A reservation took 41 s to fail

- **Found by** an independent model-run test (`cases/promises/reserve-outlasts-timeout`).
- **Showed:** the cell lost its majority between a `Reserve`'s commit and its read.
- **Cause:** its read, delete and release each had a timeout of their own, as did each step of `Place`. So did a delete's wait to leave a queue, and a read inside `Create`; those two were found by reading.
- **Fix:** each of these calls has one deadline. A failed reservation is undone in the background once that has passed.
- **Cost:** `Place` gives up after the client's timeout even if its context lasts longer.
- **Test:** `TestAReservationWhoseCellDiesMidwayFailsInTimeAndIsUndoneLater`. `TestEveryPublicCallEndsInTimeIfNothingAnswers` finds every call by reflection, and makes it of a silent node.
