# A cancelled acquire was granted

- **Found by** an independent model-run test (`cases/history/late-acquire`).
- **Showed:** an acquire waited in a paused node, was cancelled through another, and was granted after 50,000 writes. The record was stuck.
- **Cause:** the cancel left only a receipt, which lasts 32,768 operations.
- **Fix:** a cancel that finds no receipt of its acquire saves the ID for its session and home, apart from the receipts. The entry outlasts the attachment and moves with the home. Past 256 IDs it keeps a floor on the renewal at which requests were made, which both libraries send; one at or below the floor is refused, and they ask again.
- **Not taken:** a floor alone. It would do nothing for clients that do not number their requests, and each cancel would refuse other acquires in flight.
- **Cost:** a cell with over 32,768 IDs and floors first folds IDs into floors, and then forgets the oldest floors, those of unattached sessions first. A client that sends no date gets that of its request's arrival at the node.
- **Test:** `TestACancelOutlastsReceiptsExpiryAndMoves` and `TestAFloorStandsForCancelsThatAreNoLongerNamed` in `internal/core/lease`.
