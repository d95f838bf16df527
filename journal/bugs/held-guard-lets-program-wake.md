# A program woke while its guard's stepping thread was held

- **Found by** the developers, in a variant of an independent model-run test (`runtimes/held-guard-lets-program-wake`).
- **Showed:** with `hold` stopped and that thread held, a stranger's SIGCONT let the program run beside its heir. In 13 trials of 28 it ran for 0.1 to 0.5 s, and in all the guard then died.
- **Cause:** the [lookouts](slow-guard-passes-for-frozen.md) only sent SIGSTOP, every 50 ms. Their garbage also started a collection, which waits for the held thread and so stopped them.
- **Fix:** a lookout pins the program with `ptrace`, as the stepping thread does, and lets go once that has resumed it. Only the stepping thread starts collections, after each 2 MiB, unless the guard reaches 64 MiB.
- **Cost:** an idle guard has 7.5 MB of its own, not 7.2. A program that a lookout has pinned resumes at that lookout's next look, about 50 ms later at most if it has a processor.
- **Tests:** `TestALookoutPinsTheProgramUntilTheGuardResumesIt` and `TestGarbageWaitsForTheGuardsStepsUpToALimit`. In the case, the program took 1, 45 and 2 steps before. It took none in 30 trials since, 18 of them beside six busy loops on two cores.

With the thread held three times during a doubt, a plain program, one under `su`, one with 2,000 threads and one under an inner `hold` each ignored a SIGCONT and then resumed.
With it held for good, the guard reached its limit after 18 s and died with its program, which had taken no step.
An independent model-run test then found that [with hundreds of threads it dies much sooner](held-guard-kills-program-of-many-threads.md).

**Not enough:** no collection, or a pause that allocates nothing. With `GOGC=off` the program still ran until the next look, for up to 46 ms.

**What is left.** The lookouts stand down as the stepping thread pauses the program, which it pins only after a search of the family.
If it is held in between, nobody undoes a SIGCONT until it runs again (`TestAGuardThatIsHeldUpBetweenItsPauseAndItsPinsStillLetsItsProgramWake`).
To keep them on duty until then was not tried: four more threads would search a large family at each pause, and the timer that kills the guard would run meanwhile.
By reading, a lookout that has pinned the program and then loses its processor keeps it paused after the lease has resumed.
A thread that is held during a collection still stops the lookouts, so the guard dies [as a frozen one does](frozen-guard-outlives-lease.md).
