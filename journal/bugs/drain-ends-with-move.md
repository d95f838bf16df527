# A drain said "drained" with every record still held

- **Found by** an independent model-run test (`cases/moves/drain-ends-with-move`).
- **Showed:** exit 0 with 10 of 10 records held.
- **Cause:** the new cell was counted before the home arrived, and the old one after it had left.
- **Fix:** each cell names its moved homes with their epochs, and one that no cell counted remains as a record.
- **Cost:** a few bytes for each such home in each poll.
- **Test:** `TestADrainIsNotOverWhileNoCellHasCountedAHome` in `internal/node/gateway`.
