# Three silent homes used up a placement's time

- **Found by** an independent model-run test (`cases/placing/dead-cells-homes-use-up-placing`).
- **Showed:** just after a cut took the majority of a cell with four homes, 7 of 24 jobs were not placed, though another home had room. Under 0.6.0 it was 15 of 16.
- **Cause:** in `client/place.go` each silent home costs [a third of the call's time](short-timeout-ends-at-dead-home.md), and a cell's homes fall silent together.
- **Fix:** the patience halves with each silent home, down to 0.1 s.
- **Cost:** where all homes are very slow, more attempts run side by side.
- **Tests:** `TestPlacingWithLittleTimeTriesOtherHomesBesideASilentOne`, and the case.
