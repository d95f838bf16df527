# With only TCP lost, a first read took over 10 s or was refused

- **Found by** an independent model-run test, as a lead (`cases/failover/first-read-after-tcp-loss`).
- **Showed:** in an idle cell, reads through the region of two cut followers took 10.2 s, or were refused after 13.7 s. With writes the followers fall behind and say so, and it took 4 to 6 s.
- **Cause:** such a follower hears its leader and takes the read, which it cannot confirm. The node then tried the follower next to it, and waited twice as long each time.
- **Fix:** an unanswered attempt counts against every voter of its region. That alone left 7.2 s, because a follower that at last turned the read down was asked again; it now counts too. The reads took 2.7 to 4.7 s.
- **Cost:** after one hung follower, a read may go to a farther region although the next one would have served. Later reads still try the near follower first, for 1.5 s.
- **Test:** `TestAReadLeavesARegionWhoseVotersCannotReachTheLeader` in `internal/net/route`.
