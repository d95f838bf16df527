# A frozen guard let its program outlive the lease

- **Found by** the developers, [when they built the guard](../guarding-programs.md#a-guard-that-is-paused).
- **Showed:** with a debugger on `hold`'s guard, and `hold` paused or killed, the program ran on beside the heir's.
- **Cause:** only the guard pauses the program. The kernel's SIGCONT wakes a stopped guard, but not a frozen one.
- **Fix:** each step of the guard sets a second kernel timer, for SIGKILL, to the lease's deadline. The guard's death makes the kernel kill the program's group, and now also each group that its descendants have made, which the guard looks for twice a second. The timer is off while the program is paused.
- **Cost:** to freeze the guard kills the program when seven eighths of the lease's remaining time have passed, even if `hold` goes on renewing or the program is frozen too. Each look reads `/proc` for every thread of the program.
- **Test:** `TestWorkersStopBeforeTheNextOwner/guard-under-a-debugger`.

**What is left.** The timer is never under 0.5 s, or a busy machine would kill programs that it should pause. So a guard that is frozen in the last 0.5 s of a lease that nobody renews is late by up to that.
Version 1 of cgroups holds SIGKILL back from a frozen process. The kernel does not kill a group that the guard has yet to find, or whose leader ended first, and macOS has no such timers.
