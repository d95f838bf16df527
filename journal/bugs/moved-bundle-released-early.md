# Part of a moved bundle was released early

- **Found by** an independent model-run test (`cases/moves/moved-bundle-released-early`).
- **Showed:** 2 of 3 last writes after a recall were fenced.
- **Cause:** repeated grants left out the label, so the library took their recalls one by one.
- **Fix:** they keep it.
- **Cost:** the label's bytes in each repeat.
- **Test:** `TestGrantsThatAMoveOvertookAreMadeAgain` in `internal/core/lease`.
