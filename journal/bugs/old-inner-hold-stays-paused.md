# A hold of 0.6.0 inside a new one left its program paused

**Open.**

- **Found by** an independent model-run test (`cases/runtimes/old-inner-hold-stays-paused`).
- **Showed:** after one doubt of the outer lease, the inner hold's program stayed stopped while both holds went on. With both of one release, it resumes.
- **Breaks:** a program and its descendants go on when the lease resumes.
- **Cause:** `resumable` in `supervise/resume.go` leaves an inner hold's program to its guard, which it tells with SIGUSR1. A guard of 0.6.0 ignores that.
- **Suggested fix:** mark the guards that take the signal in their arguments, and treat any other as an ordinary process.
