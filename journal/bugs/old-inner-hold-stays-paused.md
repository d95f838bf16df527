# A hold of 0.6.0 inside a new one left its program paused

- **Found by** an independent model-run test (`cases/runtimes/old-inner-hold-stays-paused`).
- **Showed:** after one doubt of the outer lease, the inner hold's program stayed stopped while both holds went on. With both of one release, it resumes.
- **Breaks:** a program and its descendants go on when the lease resumes.
- **Cause:** `resumable` in `supervise/resume.go` leaves an inner hold's program to its guard, which it tells with SIGUSR1. A guard of 0.6.0 ignores that.
- **Fix:** a guard that takes the signal is named `lease-guard-2`. Any other is paused and resumed as an ordinary process, with its program. No release had this bug.
- **Cost:** as under 0.6.0, that resume wakes the old hold's program even if its own lease is in doubt, until its guard pauses it again.
- **Test:** `TestAResumeLeavesNoProgramToAGuardOf060`.
