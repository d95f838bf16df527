# A guard that was only slow killed its program

- **Found by** the developers, in `audit-outsiders` and `audit-moves` on a virtual machine whose host took half of its processor time.
- **Showed:** `hold` exited with 1, "the command was killed because its guard ended: signal: killed", six times in four runs. Mostly the lease was in no doubt. The audit's clients stalled for up to 1.4 s in those runs.
- **Cause:** the [timer that kills a frozen guard](frozen-guard-outlives-lease.md) was put off only by the guard's steps. They are one thread's, which Go wakes through another. A host takes processors away one by one, with the threads on them, so the guard passed for frozen while its program and `hold` ran.
- **Fix:** four lookouts, each a thread on a processor of its own, put the timer off by the holder's latest word, and pause the program once that has run out. A debugger or a cgroup stops them all, so the guard still dies of those.
- **Cost:** four threads, and 80 wakings a second, for each guard.
- **Test:** `TestAGuardWhoseStepsAreHeldUpPausesItsProgramAndLives`. With just the stepping thread of a real guard held by `ptrace` for 2.5 s or more, `hold` gave the same message before, and exits with 0 now.

**Wrong guess:** a race at the program's end. `hold` prints "released" after any end of the guard.
**Failed attempt:** lookouts that paused the program again at each look still let the guard die. Probably their garbage started a collection, which waits for a held thread.

**The fix had two bugs,** which an independent model-run test found.

- A lookout paused the program once and stopped the timer. With `hold` killed and the stepping thread held, one SIGCONT then let the program run beside its heir (`runtimes/lookouts-pause-is-undone`).
  Lookouts now pause it at each look, put the timer off by only 0.5 s, and not at all once `hold` has died (`TestLookoutsPutOffNoDeathOnceTheHolderHasDied`). That takes up the failed attempt above: a guard that dies is the lesser harm.
  With `hold` only stopped, a SIGCONT [still woke the program](held-guard-lets-program-wake.md) until the lookouts pinned it.
- A filter of system calls that kills for `sched_setaffinity` ended every guard (`runtimes/syscall-filter-kills-guard`). Under any filter, lookouts now choose no processor.

**What is left.** The guard still dies if no thread of it runs until the lease's end (`TestAGuardWithNoProcessorUntilItsLeaseEndsStillKillsItsProgram`), or if a collection waits that long for one.
A second process whose death makes the kernel pause the program would kill nothing. It was not built, since every search of the family would have to spare it.
