# A recalled `hold` exited with its killed program's code

- **Found by** an independent model-run test: `cases/clients/recalled-hold-exits-137`.
- **Showed:** a program ignored the SIGTERM of a recall, and was killed while the lease was in doubt. `hold` exited 137, not 3.
- **Cause:** `hold` asked the lease whether the program had ended by itself, and there doubt hides a recall.
- **Fix:** the supervisor remembers that it stopped the program for a recall.
- **Cost:** none.
- **Test:** `TestARecalledHoldExitsAsFencedThoughItsLeaseIsInDoubt`.
