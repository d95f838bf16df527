# One large message on a narrow link evicted a whole site

- **Found by** an independent model-run test (`cases/failover/large-write-evicts-site` and `large-acquires-evict-site`).
- **Showed:** with no fault, one write of 1 MB over 2 Mbit/s cost every session of the node its leases in that cell, idle ones too. 0.4.0 evicted nobody there, but never saved the write.
  Sixteen acquires of 1 MB over 10 Mbit/s did the same in both.
- **Cause:** every word from the leader waits behind the large message, and the node took 3.9 s of silence for a cut way. It also sent the frame again through a proxy, over the same link.
- **Fix:** while a way is silent, the node asks the kernel how many bytes cross its connection. At 64 KiB a second or more it keeps the frame where it is, and for up to 8 s does not call the way cut.
  Bytes that come in count for nothing while those that should go out stand still.
- **A gap in it,** from another such test (`second-large-write-evicts-site`): the answers to inquiries come just before the write's own, and for that moment the way counted as cut. The client [remembered that](long-ttl-hardly-hears.md) for its next write. The bytes now count for their second whatever is heard.
- **Cost:** an owner whose link is full, and gets nothing through, is replaced up to 4 s later. A TTL of over 5 s gets no more time than before. Only Linux gives the count.
- **Left:** a message that takes over 12 s still evicts, and its call would have ended at 14 s. Two of the sixteen acquires run out of time.
- **Tests:** `TestAFrameWhoseBytesMoveIsNeitherSentAgainNorHeldAgainstItsWay` and `TestAWayStillFlowsBetweenItsFirstWordAndTheResult`, which failed without the fix, `TestAWayWhoseBytesTrickleOrStopIsLeft`, and the cases.
- **Another gap,** found by the developers: `large-acquires-evict-site` failed in 12 of 22 runs on busy cores. There up to twelve acquires shared a frame, and the one answer of 11 or 12 MB outlasted the 8 s.
  A frame now holds at most four acquires that create nothing (`TestFewAcquiresOfUnknownValuesShareAnAnswer`, which failed before). A burst of those takes up to three times as many frames; its speed was not measured.
  The case then failed in 1 of 12 runs with six fleets on four cores, and 6 of 16 with eight. In each of those six the leader changed as the burst began, so that the answers crossed the link twice.
  A leader now waits for 14 s after a large answer before it follows its writers. `TestLeadershipStaysWhileALargeAnswerMayBeCrossing` fails without that.
- **After that** the case still failed in 1 of 16 runs with eight fleets on four cores, and 2 of 24 with six on three. Both of those evicted only the small writer.
  In one, the leader changed 1.3 s into the burst, while a new lease went into doubt: the answers crossed twice, and the writer was lost after 7.6 s. The logs do not say why it changed.
  In the other the leader stayed, and the writer was lost after 13.9 s. All of a burst's frames leave at once, so its write waits behind 16 MB of answers, for 13 s. By reading, one gap of 1.5 s with no bytes then makes the node call the way slow until that write is saved.
  The wait alone is not enough: with 24 records, in one run, the write timed out and the lease was kept.
  The cure for both would be to send large values apart from the stream's answers, as reads do. That was not tried. To bound the acquires in flight instead would allow four in a round trip.
- **With permits** it failed when the touches' answers waited behind all 16 MB, for over 10 s. So acquires of records that may exist now have a window: 4 MB of values, taken to be like the last minute's, or else as large as any.
  That avoids the four in a round trip, but a first burst of over four takes one round trip more. `TestATouchWaitsBehindFewLargeValues` shows both. Nine to eleven of the sixteen acquires run out of time, as eleven did just before.
- **A first write,** found on crowded cores, where the case failed 3 of 7 runs. A session with no cell has no sponsors, and got them only with its next renewal, which a pressed node makes 0.4 s away.
  So it had only a trial of 4 s when its grant came, and the touch for a whole permit waited behind the write. A session that asks for its first lease now sends its last renewal to the sponsors at once,
  and its supports come before its grant. `TestAnOwnerOutlivesALargeFirstWrite` failed before.
