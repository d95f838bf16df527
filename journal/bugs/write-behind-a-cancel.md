# A write that a cancel had overtaken left its record in no pool

- **Found by** one run of [the slice](../slices-after-the-cure.md), in which a new record ended with a value and no owner. That run's history was not kept, so the cause is inferred. It came with [provisional grants](../provisional-grants.md), and was never released.
- **Cause:** a caller freezes just as it is granted a new record, which fails over. The caller's cancel then takes the record out of every pool and recalls the heir, whose first write is on its way. That write is saved, and the release frees the record.
- **Fix:** such a write puts the record back in its writer's pool. `TestAWriteBehindACancelKeepsTheRecordInItsHeirsPool` failed before.
- **Not chosen:** to refuse the write. A recalled owner may always finish its writes.
