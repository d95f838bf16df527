# An echo ended the stall of an owner that got no write through

- **Found by** an independent model-run test (`cases/failover/echo-excuses-stalled-owner`), in the fix for [short deadlines](short-deadlines-hide-stalled-owner.md).
- **Showed:** a link with jumbo frames dropped packets of over 8,950 bytes. A Go owner that gave up each write of 16 KB after 2 s was replaced after 16 s, or not in 38 s.
- **Cause:** an echo of 2 KiB crossed at the next node, and ended the stall.
- **Fix:** [that echo](echo-evicts-small-writer.md) has 16 KiB, more than a jumbo frame holds.
- **Cost:** on a link that cannot carry that both ways in 2.4 s, the stall lasts until the next request gets through.
- **Left,** by reading: the echoes of a standby without leases, and of [`hold`](hold-cannot-write-to-its-node.md), still have 2 KiB, so they do not show such a path.
- **Tests:** the case, and `TestAnEchoEndsNoStallOnAPathThatDropsJumboFrames` in `client`, which failed without the fix.
- **On a pressed node** the case failed 3 of 9 runs, with a record kept for over 29 s. The node's grace put off the probe and lengthened it, so the kernel ended the jammed connection first, after about 6 s.
  The next link began afresh, and the write had been given up. A link that fails with a request overdue, while its node answers renewals, now shows a stall by itself
  (`TestAConnectionThatTimesOutWithinAGraceStillShowsAStall`, which failed before).
