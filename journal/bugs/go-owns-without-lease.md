# A Go session owned records whose acquires had failed

- **Found by** an independent model-run test (`cases/history/go-owns-without-lease`).
- **Showed:** up to 18 of 24 records, after a node had been paused.
- **Cause:** see [late-acquire](late-acquire.md).
- **Fix:** the same.
- **Cost:** the same.
- **Test:** `TestACancelOutlastsReceiptsExpiryAndMoves` in `internal/core/lease`.
