# A refused handoff applied later

- **Found by** an independent model-run test (`cases/history/refused-handoff-applies`).
- **Showed:** a handoff waited in a paused node, its retry elsewhere was refused, and 50,000 writes later the first attempt applied. Two controllers believed.
- **Cause:** the refusal of a retry was passed on as that of the operation, and only a receipt stopped the first attempt.
- **Fix:** the node calls a retry's refusal or denial unknown, unless the cell has settled the operation, as it does a write by using up its sequence.
- **Not taken:** saving the refusal as a cancel is saved. That has a bound, and a lease that resumed would depend on it.
- **Cost:** after such a retry the owner must give the record to its pool, as the Go library always did.
- **Test:** `TestTheRetryOfAHandoffIsNeverRefused` in `internal/node/gateway`.
