# Seven gateway tests timed out together under the race detector

- **Found by** the developers, when CI failed.
- **Showed:** in one run on 32 cores, seven tests of `internal/node/gateway` met a deadline within the same minute, while their cells lost leader after leader. None saw a wrong answer.
  On a busy machine one of them, `TestSessionThatMissedRevocationsLosesItsAttachment`, failed again in the first try.
- **Cause:** 32 clusters of six nodes ran in one process, and the race detector makes that process fight itself in the kernel. The package used 208 s of system time with 32 tests at
  once, and 57 s with three. Tests that take 4 s took 15 to 18 s on an idle machine. The test above never renews its session, so its 6,600 calls must fit in a TTL of 10 s.
  The [earlier fix](answers-late-under-race-detector.md) moved two tests out of the crowd, and left the crowd.
- **Fix:** CI runs two tests at a time under the race detector, as `go test` does on two cores. That test runs alone. No deadline, fault, load or assertion changed.
  On a busy machine a timer in the process was late by up to 27 ms on average over 2 s with 32 at once, and by 1.3 ms with two.
- **Cost:** the package's parallel tests took 108 s under the race detector on a busy machine. With 32 at once they took 28 s on an idle one.
- **Test:** the same tests.

Alone, that test still failed under load, since a session that sends no renewal for 10 s is rightly ended. The test was wrong. It now renews throughout, and also demands that the
attachment lasts until the events are asked for. With both processes stopped for over nine tenths of the time, the old test failed and the new one passed in 16 s.
