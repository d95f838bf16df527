# Short deadlines hid that an owner's writes did not reach its node

- **Found by** an independent model-run test (`cases/failover/short-deadlines-hide-stalled-owner`).
- **Showed:** a Go owner's link dropped large packets, and it gave each write 0.8 s. It was replaced 17 to 27 s after the first that failed or, with a write every 15 s, not in 69 s.
- **Cause:** [the probe](owner-cannot-write-to-its-node.md) went only while a request had been in flight for a second.
- **Fix:** it also follows a request that was given up and has had no answer. Such a request is not sent again at the next node, so a stalled session with none in flight sends echoes, and one that crosses ends the stall.
- **Cost:** a probe for a write that is given up while its cell is slow, and echoes for up to 14 s of a stall.
- **Tests:** the case, and `TestAWriteThatIsGivenUpAtOnceStillShowsAStall`.
