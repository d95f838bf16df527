# One large message on a narrow link evicted a whole site

- **Found by** an independent model-run test (`cases/failover/large-write-evicts-site` and `large-acquires-evict-site`).
- **Showed:** with no fault, one write of 1 MB over 2 Mbit/s cost every session of the node its leases in that cell, idle ones too. 0.4.0 evicted nobody there, but never saved the write.
  Sixteen acquires of 1 MB over 10 Mbit/s did the same in both.
- **Cause:** every word from the leader waits behind the large message, and the node took 3.9 s of silence for a cut way. It also sent the frame again through a proxy, over the same link.
- **Fix:** while a way is silent, the node asks the kernel how many bytes cross its connection. At 64 KiB a second or more it keeps the frame where it is, and for up to 8 s does not call the way cut.
  Bytes that come in count for nothing while those that should go out stand still.
- **A gap in it,** from another such test (`second-large-write-evicts-site`): the answers to inquiries come just before the write's own, and for that moment the way counted as cut. The client [remembered that](bug-long-ttl-hardly-hears.md) for its next write. The bytes now count for their second whatever is heard.
- **Cost:** an owner whose link is full, and gets nothing through, is replaced up to 4 s later. A TTL of over 5 s gets no more time than before. Only Linux gives the count.
- **Left:** a message that takes over 12 s still evicts, and its call would have ended at 14 s. Two of the sixteen acquires run out of time.
- **Tests:** `TestAFrameWhoseBytesMoveIsNeitherSentAgainNorHeldAgainstItsWay` and `TestAWayStillFlowsBetweenItsFirstWordAndTheResult`, which failed without the fix, `TestAWayWhoseBytesTrickleOrStopIsLeft`, and the cases.
- **Another gap,** found by the developers: `large-acquires-evict-site` failed in 12 of 22 runs on busy cores. There up to twelve acquires shared a frame, and the one answer of 11 or 12 MB outlasted the 8 s.
  A frame now holds at most four acquires that create nothing (`TestFewAcquiresOfUnknownValuesShareAnAnswer`, which failed before). A burst of those takes up to three times as many frames; its speed was not measured.
  The case then failed in 1 of 12 runs with six fleets on four cores, and 6 of 16 with eight. In each of those six the leader changed as the burst began, so that the answers crossed the link twice.
  A leader now waits for 14 s after a large answer before it follows its writers. That has no test but the case, which then failed in 1 of 16 runs with eight fleets. We have not found the cause of that one.
