# A create that waited for a move failed

- **Found by** an independent model-run test (`cases/moves/create-fails-in-move`).
- **Showed:** 9 of 257 ended unknown, and left their records unowned.
- **Cause:** the notice of a move voided every unanswered acquire.
- **Fix:** an answer of the new epoch stands, and one of the old waits for the new cell's repeat. Python does the same.
- **Cost:** none.
- **Test:** `TestACreationOutlivesAMove` in `client`.
