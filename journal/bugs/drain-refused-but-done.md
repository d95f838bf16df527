# A drain was refused, and went on

- **Found by** an independent model-run test (`cases/history/drain-refused-but-done`).
- **Showed:** `DrainTo` returned `ErrRefused`, and the session gave away 300 of 300 leases.
- **Cause:** the call polls, and returned any poll's refusal.
- **Fix:** every repeated call keeps one flag: after an attempt that may have applied, later errors are unknown. The session counts as draining only from then on.
- **Cost:** none.
- **Test:** `TestADrainThatMayHaveBegunIsNotRefused` in `client`.
