# A large write over narrow links between voters stops the cell, and evicts its writer

- **Found by** an independent model-run test, as a lead, and repeated by the developers (`cases/failover/narrow-voters-evict-writer`).
- **Showed:** with uplinks of 4 Mbit/s, one write of 1 MB cost its writer the lease in 2 of 2 runs. With 10 Mbit/s and four such writes, the cell changed leaders two or three times, and a small write waited for up to 12 s.
- **Cause,** from the logs and by reading: the log's probes wait behind the appends, so the leader takes its connections for clogged and gives way. The next one has as much to send.
- **First attempt:** we counted the kernel's bytes as proof, as [a node does for its writes](large-write-evicts-site.md), and gave such a leader 10 s. The writer was still evicted in 1 run of 3.
  Traces showed why leaders still changed. A small entry shared the large one's append, so one stall counted as two slow commits. And a voter that had received the entry no longer counted as full.
- **Open.** The rest of this page describes a candidate, with which the case passed 10 runs of 10. It is in `experiments/full-links.patch` with its Go tests, and **not applied**, since only about a third of the cases on failover have run with it.
- **Fix:** that attempt, and four more things.
  - A leader has its 10 s while a majority has the next entry or is getting it.
  - The entries before a large one leave in an append of their own, and one large entry does not make a leader slow.
  - A lone large entry goes to the nearest majority first. The write then took under 6 s, where it had taken 8.4 s.
  - The padding that warms a connection, up to 4 MB for each voter, ends once the window has stopped growing.
- **Cost:** a leader whose link is narrow, but carries 64 KiB a second to a majority, is left for 10 s and not 4. If both nearest voters have narrow links, a large entry waits up to 4 s for the others.
- **Left:** the log stands still while an entry crosses. At 4 Mbit/s a second such write takes up to 10 s, in which owners go into doubt. The case's controller writes again after each doubt, and so often keeps that going.
- **Tests:** the case, `TestALargeEntryReachesAMajorityFirstAndDeposesNobody` and `TestANarrowLinkGetsLittlePadding`. `TestALeaderWhoseLinkOnlyTricklesIsReplaced` guards the other side.
  The case is a race: one run just before the fix passed, with four changes of leader.
- **Not repeated:** another lead, of an heir that was evicted while it inherited 12 MB over 8 Mbit/s. It kept its leases in one run at that rate, and in one at half of it.
