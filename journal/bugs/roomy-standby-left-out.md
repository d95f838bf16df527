# The only standby with room for a bundle was never asked

- **Found by** an independent model-run test (`cases/failover/roomy-standby-left-out`).
- **Showed:** a bundle of 8 had no heir in 45 s, beside three standbys with a capacity of 5 and one with 1,000.
- **Cause:** a cell kept the three heirs that it had, however small, because the pool as a whole had room.
- **Fix and cost:** see [bundles that found no heir](bundles-never-inherited.md).
- **Test:** `TestEveryLotThatFitsAWorkingMemberFindsAnHeir` in `internal/core/lease`.
