# The race detector crashed in tests on a fake clock

- **Found by** the developers, once in a test of feeds and once in CI's tests of `client`.
- **Showed:** SIGSEGV on the runtime's own stack, under a `time.AfterFunc` that was due at once.
- **Cause,** by reading Go 1.26's `runtime/time.go`: a bubble's timer that is due runs on its caller's thread, and all of a bubble's timers use one context of the detector. Two threads can be in it at once.
- **Fix:** under the detector, the tests on a fake clock run on one thread (`internal/lab/bubble`). It goes by the order that synchronisation gives, so it needs no second thread. Without it they run as before.
- **Cost:** fewer interleavings under the detector.
- **Test:** the feed's tests then passed 48 runs of 48. The crash is too rare for that to prove much, and no test forces it.
