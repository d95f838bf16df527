# A leader that has just restarted moves a dead owner with a new permit

- **Found by** an independent model-run test.
- **Shows:** two voters restart, and the home of a dead owner moves. The grant took 16.7 s, and now 10.8 s.
- **Cause:** a home takes along only its leader's dates, and that leader had assumed the longest permit.
- **Fix:** it [learns the others' dates](full-rolling-restart-keeps-dead-owner.md) as it starts.
- **Cost:** as there.
- **Tests:** `TestAHomeThatMovesAfterRestartsTakesADeadOwnersDates`.
