# Writes past the capacity of a leader's link stopped its cell

- **Found by** the developers, [in a fleet of 800 sites](../full-links.md). `cases/failover/full-links-stop-cell` shows it with nine.
- **Showed:** six controllers offered 7 MB at a time over uplinks of 10 Mbit/s. The cell saved 48 of their writes in 55 s. A small writer saved nothing for 44 s, every owner went into doubt, and a dead one's record had not moved after 20 s.
- **Cause:** nothing measured the link. Each stream began with 1 MB of credit, first writes and modest sessions had 8 MB more, and the leader logged all that came. Nothing overtakes in a log, so touches and expiries waited behind 20 s of bulk.
  The leader's probes waited there too, so it gave way, and the next one got the same.
- **Open.** The rest of this page describes a candidate. It is in `experiments/full-links.patch` with its Go tests, and **not applied**, since only about a third of the cases on failover have run with it.
- **Fix:** bulk enters the log no faster than the connections to a majority take it (`replica/uplink.go`).
  - The rest waits at the leader, where expiries, deals, touches and other small commands pass it. After 1.5 s it is refused, which frees a touch behind it in the same stream.
  - Answers say how long bulk waits. A node then rations all that it has in flight but control, which gets frames of its own (`stream/ration.go`). The ration ends 5 s after the link was last full.
  - [A leader stays while its bytes move](narrow-voters-evict-writer.md).
- **Cost:** two fields in an answer, which 0.6.0 ignores. A refused frame crosses again. We did not time a large failover with it.
- **A first version** had one ration for all, so that a small write waited for the answer to a greedy one. The case failed 2 runs of 6 by its last limit, and 1 of 8 with two rations.
  It also saw no backlog for a follower that Raft was still probing. A new leader then stalled for up to 11 s, and a failover took up to 11.7 s. Four runs since took 2.5 to 4.4 s.
- **Left:**
  - The case is still expected to fail now and then. Writes that were already waiting keep the link full for their 14 s, and a small write can take just over 2 s in that time. No run has evicted an owner or missed the 15 s.
  - Up to 2 MB are logged before the link is known to be full, which is 6 s at 10 Mbit/s.
  - First writes go before a modest session's, so the case's small writer waits for up to 15 s while its node has those.
  - A write past capacity is refused only once three quarters of its time are over.
  - A leader with a full link still lets another try, about once a minute.
  - The fleet of 800 sites has not run again.
- **Tests:** the case, `TestExpiriesAndTouchesPassBulkThatWaitsForTheLink`, `TestAFullLinkRationsAllButControlUntilItIsFree` and `TestUnderARationControlHasAFrameOfItsOwn`.
