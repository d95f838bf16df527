# Stopping a service woke a deposed `hold`'s program

- **Found by** an independent model-run test (`cases/runtimes/service-stop-wakes-deposed-program`).
- **Showed:** systemd sends each process SIGTERM and then SIGCONT. 3 or 4 of 4 paused programs then ran their clean-up, 5 s after a rival's grant.
- **Cause:** anyone's SIGCONT ends a SIGSTOP, and the guard repeats that only every 20 ms.
- **Fix:** on Linux the guard also seizes each paused thread with `ptrace`. Only SIGKILL moves such a thread. Signals wait until the guard lets it go.
- **Cost:** no debugger can attach while the program is paused. A filter that kills for `ptrace`, as systemd's `SystemCallFilter=@system-service` does, ends the guard and the program at the first doubt.
- **Test:** `TestWorkersStopBeforeTheNextOwner/continued-by-a-stranger`.

| Option | Why not |
|---|---|
| Freeze a cgroup | It needs delegation, which shells and containers seldom have |
| Kill the program after a long doubt | A holder that is cut off cannot know whether its lease will resume, and the rival may have the record before any such limit |
| Advise `KillMode=mixed` | It is not the default |

**What is left.** The kernel lets the guard trace no process that has another tracer or, unless the guard is root, another user. macOS has no such stop. There a stranger's SIGCONT still gives up to 20 ms.

`ps` shows a pinned process as `t`, not `T`. `TestSessionsThroughFaults` now takes either for a pause, and demands neither after the resume.
