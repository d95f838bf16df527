# Two tests of timely answers failed together under the race detector

- **Found by** the developers, in CI.
- **Showed:** `TestWithoutAMajorityAnAcquireFailsInTime` and `TestOnlyWhoeverChoseItsIDCancelsAnUnknownAcquire` both met their caller's deadline in one run,
  although a node answers 250 to 300 ms before it.
- **Cause:** not proven. They shared a process with some thirty other clusters, and a probe saw that whole process stand still for 160 ms in another run.
- **Fix:** these two run before the parallel tests. Their deadlines, faults and assertions are unchanged. No independent check of this change has been made yet.
- **Cost:** the package's tests take about 4 s longer.
