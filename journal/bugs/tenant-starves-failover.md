# One tenant's orphans took the room of another's standby

- **Found by** an independent model-run test (`cases/failover/tenant-starves-failover`).
- **Showed:** with 3,000 orphans of another tenant in a pool of the same name, a standby had about half of 50 records after 45 s.
- **Cause:** room was divided among all orphans, also those that the member might never hold.
- **Fix and cost:** see [bundles that found no heir](bundles-never-inherited.md).
- **Test:** `TestLotsThatAMemberMayNotHoldTakeNoneOfItsRoom` in `internal/core/standby`.
