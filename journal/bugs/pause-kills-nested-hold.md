# A doubt that resumes kills the program of a nested `hold`

- **Found by** an independent model-run test (`cases/restore/pause-kills-nested-hold`, expected to fail).
- **Shows:** a program runs under two `hold` commands, one inside the other. All nodes pause for 3.5 s and the outer lease resumes. The program is "killed because its guard ended", both names are released, and `hold` exits 1. 3 runs of 3. It passes with the commands side by side, and on 0.6.0. There is never a second holder.
- **Breaks:** [SIGCONT if the lease resumes](../../docs/cli.md).
- **Cause** (by reading): the outer guard pins the inner guard with ptrace, so that it cannot disarm its own SIGKILL timer (`setAlarms` in `internal/cli/supervise/guard.go`).
- **Open.** Suggested fix: do not pin a process that is itself a guard.
