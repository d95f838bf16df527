# A cell that was lost during a change of voters could not be recovered

Found by an independent model-run test, `cases/restore/recover-cell-refuses-joint`.

**Showed.** It never had a leader again, while `recover-cell` said that 3 of 6 voters could elect one.

**Cause.** The check counted old and new voters together, while an election needs enough of each.

**Fix.** During a change of voters the check foretells nothing, and the [vigil](recover-cell-retires-healthy-cell.md) shows whether the cell can elect. Otherwise it follows the replicas' present rule, and names `vouch` where that would do.

**Cost.** None.

**Test.** `TestRecoveryInMidChangeOfVoters`.
