# A cell that returns over lossy links evicts healthy owners

- **Found by** an independent model-run test. 0.6.0 has it too.
- **Shows:** the links between regions lose 10% of their packets, and all are cut for 7 to 9 s. About 5 s after they return, an owner loses leases, in 5 of 24 rounds with six owners. Neither the loss nor the split did that alone.
- **Cause:** not traced. The time fits `settleTime`. A likely one is that `outlives` in `internal/core/permit/touches.go` gives a lossy link no new time if its own ran out near the outage's end.
- **Fix:** traces showed that the cell told of its outage only in the answer to the first touch, which was stale or another node's. It now does so for 4 s. A node remembers that until the session has gained time,
  and after an outage of 6 s gives the time at once. Evictions came in 8 rounds of 17 before, in 11 of 52 with only the node's part, and in none of 48 with both.
- **Cost:** none measured.
- **Test:** `TestAnOwnerOnALossyWayOutlivesAnOutageThatItIsToldOfOnce`, `TestEachNodeOfASessionIsToldOfAnOutage`, and `cases/permits/lossy-return-from-split-evicts`.
