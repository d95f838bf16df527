# `kestreltest` lost a lease that it had only put in doubt

- **Found by** an independent model-run test (`cases/clients/kestreltest-doubt-loses`).
- **Showed:** `resume`, called 8 s after `Doubt` on a machine that had been idle for 9 s, failed the test.
- **Cause:** the client's patience with a silent connection counts from its last answer, not from the stall.
- **Fix:** `Doubt` makes one call just before it stalls the machine.
- **Cost:** none.
- **Test:** `TestAnIdleMachineHasItsWholeTimeToResume` in `kestreltest`.
