# Stopping a program when `hold` cannot

## The problem

In 0.3.0 `hold` signalled one process group. Its program worked on under the next owner after a hang-up, a Ctrl-Z, a SIGSTOP or a
SIGKILL of `hold`, and whenever a worker had its own group, as under `timeout`. A script also ends at once on SIGTERM, and
`hold` then killed its workers without their 4 s.

## Options

Only the last was built. The others were ruled out by what they need.

| Option | Why not |
|---|---|
| Catch more signals | SIGKILL and SIGSTOP cannot be caught |
| A cgroup for the program | It needs delegation, which shells and containers seldom have, and a paused `hold` freezes nothing |
| A PID namespace | It needs privileges or a user namespace, changes what the program sees, and does not help against a pause |
| A guard process that holds the session too | Pausing or killing that process is the same problem again |
| **A guard that knows only a deadline** | Chosen |

`hold` keeps sending the guard the lease's deadline on the machine's monotonic clock, and the guard pauses everything 25 ms before
it. Silence is then safe, whatever its cause. The guard is a subreaper, so `setsid` and double forks hide nothing. `hold` is one
too, and clears up if the guard dies. For the death of both, the guard holds a pipe whose closing makes the kernel send the program's
group SIGKILL. The guard has another name than `kestrel`, so that a kill by name leaves it alive.

A killed `hold` renews nothing, so its program's grace is the rest of the lease and not 4 s. Renewing from the guard would give
the full grace, but would delay the failover by as much and need a second session holder.

## Measured

`kestrel dev` with six sites on two cores, a TTL of 1.7 s, a worker behind `setsid` that ignores SIGTERM, three runs each:

| `hold` gets | The worker's last step | The next grant |
|---|---|---|
| SIGKILL | 1.24 to 1.32 s later | 1.60 to 1.61 s |
| SIGSTOP | 1.24 to 1.26 s | 1.61 to 1.62 s |

The guard has 4 MB of its own memory. It starts before the acquire, so that a grant does not wait for it.

## A guard that is paused

If the guard was paused, and `hold` then killed or paused too, no process was left to stop the program (`failover/paused-guard-outlives-hold`).

| Option | Why not |
|---|---|
| The kernel signals the program at the deadline | A timer signals only its own process, and ends with an exec. A `timerfd` cannot raise a signal |
| SIGCONT as the guard's signal for its parent's death | It does nothing if both are paused |
| **A kernel timer that sends the guard SIGCONT** | Chosen |

Each step of the guard sets it anew, so it never fires while the guard runs. It then repeats every 20 ms. In the case the program now ends 0.59 s before its heir starts.
A guard that a debugger or a cgroup has frozen, without its program, is [killed instead](bugs/frozen-guard-outlives-lease.md). One on macOS is not woken.
