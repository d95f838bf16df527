# A doubt that resumed killed the program of a nested `hold`

- **Found by** an independent model-run test (`cases/restore/pause-kills-nested-hold`).
- **Showed:** under two `hold` commands, one inside the other, a doubt of 3.5 s killed the program. No release had this bug.
- **Cause:** the outer guard [pinned](service-stop-wakes-deposed-program.md) the inner one, which then [died as frozen](frozen-guard-outlives-lease.md).
- **Fix:** a guard leaves an inner guard running.
- **Cost:** none found.
- **Test:** `TestAResumeLeavesAnInnerProgramToItsOwnGuard`.
