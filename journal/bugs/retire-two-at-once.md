# Two retirements at once weakened every group

Found by an independent model-run test, `cases/fleet/retire-two-at-once`.

**Showed.** Both were accepted without `--force`, and every group went from five voters to three.

**Cause.** As for [two applies](concurrent-applies.md).

**Fix.** Retirements take the same turns.

**Cost.** As there.

**Test.** `TestChangesOfTheFleetTakeTurns`.
