# A cell that returns over lossy links evicts healthy owners

**Open.**

- **Found by** an independent model-run test. 0.6.0 has it too.
- **Shows:** the links between regions lose 10% of their packets, and all are cut for 7 to 9 s. About 5 s after they return, an owner loses leases, in 5 of 24 rounds with six owners. Neither the loss nor the split did that alone.
- **Cause:** not traced. The time fits `settleTime`. A likely one is that `outlives` in `internal/core/permit/touches.go` gives a lossy link no new time if its own ran out near the outage's end.
- **Test:** `cases/permits/lossy-return-from-split-evicts`, which failed in two runs of three.
