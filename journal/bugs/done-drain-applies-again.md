# A drain that was done, and undone, applied again

- **Found by** an independent model-run test (`cases/history/done-drain-applies-again`).
- **Showed:** `Drain` went to a hung node and then succeeded through another, as did `Undrain`. The first node woke, and 12 of 12 controllers lost their records.
- **Cause:** the library repeats the call, and each copy was a new operation to the cells.
- **Fix:** the library numbers the call and its attempts, and a cell refuses an attempt that a later one has overtaken. A receipt would not do: it lasts only 32,768 operations, and a node must be able to repeat an undoing.
- **Cost:** a cell saves the last 1,024 calls that were sent more than once. A library of 0.4.0 sends no numbers, and a cell that is founded in between knows none.
- **Test:** `TestALateAttemptOfADrainDoesNotReverseItsUndoing` in `internal/core/lease`, and the case.
