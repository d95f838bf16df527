# A move gave an owner that is cut off 13 s to prove itself

- **Found by** an independent model-run test (`cases/failover/move-excuses-cut-owner`). It was a regression from `cb96ccf`, and never released.
- **Showed:** an owner with a TTL of 7 s got no write through, and its home moved just afterwards. The next grant came 16.4 s after the cut.
- **Cause:** an arrival's 3 s of grace counted as a proof, and a long TTL had the longest TTL from its last proof. A new attachment and a voter's start did the same.
  The silence that a home brought along was taken off the deadline, but not off that time.
- **Fix:** the time for a proof runs from the start of the grace, less that silence. The case then took 14.5 s once, and 13.6 to 14.2 s with the move at other moments.
  By reading, a site can still call an owner proven until one of its writes has tried the new cell. So a proof in the 3 s after an arrival now buys only the TTL. The case then took 13.6 s, and 14.2 s twice with the move 0.7 s later.
- **Cost:** an owner with a TTL of over 5 s whose writes stop in those 3 s has 7 to 10 s to prove itself, and never less than its TTL.
- **Tests:** those of `grace_test.go` in `internal/core/liveness`, and the case.
