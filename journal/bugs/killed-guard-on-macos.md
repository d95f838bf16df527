# On macOS a killed guard left the program running

**Problem.** On Linux the kernel kills the program's group when the guard dies, through a pipe set to raise SIGKILL, and `hold` adopts what is left. macOS has neither. The program passed to launchd and ran on, while `hold` released its record.

| Option | Verdict |
|---|---|
| The guard tells `hold` the program's group, which `hold` kills | Fails when both are killed |
| A watcher inside the program's group | It would be paused with the group, and the group would never be empty |
| **A sentry outside the group** | Chosen: one line of `sh` that reads a pipe from the guard, and kills the group at its end |

The sentry also holds the guard's pipe to `hold` open, so `hold` releases the record only after the kill.
Its test runs on every system, but was run only on Linux; the two lines that call it on macOS were only compiled.
A guard that is killed in the microseconds between starting the program and naming it to the sentry still leaves it running. So does a process that has left the group.

## `hold` as a container's first process

Orphans of probes came to `hold`, which waited only for its guard: 50 of 50 stayed zombies (`platform/hold-as-init-keeps-zombies`). It now reaps all its children, with the guard's own code.
