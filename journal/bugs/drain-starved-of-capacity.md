# A drain stalled beside a standby with room

- **Found by** an independent model-run test (`cases/failover/drain-starved-of-capacity`).
- **Showed:** 6 of 20 records moved to a standby with a capacity of 30, whose other room was offered to a larger cell.
- **Cause:** only orphans drew room to a cell, and a drain makes none until there is room.
- **Fix:** the lots of draining sessions count as waiting, after orphans ([the rule](bundles-never-inherited.md)). Room for a lot that has been recalled goes to no other drain.
- **Test:** `TestEveryLotThatFitsAWorkingMemberFindsAnHeir` in `internal/core/lease`; `TestRoomForARecalledLotGoesToNoOtherDrain` in `internal/core/standby`.
