# A fenced batch ended a healthy lease

- **Found by** an independent model-run test (`cases/history/refused-batch-ends-lease`).
- **Showed:** the record that the batch was to delete was left without an owner.
- **Cause:** the library gave up each such lease, not knowing which fence was stale.
- **Fix:** they resume. The stale one ends by its own notice.
- **Cost:** none.
- **Test:** `TestAFencedBatchLeavesTheLeaseThatItWasToDelete` in `client`.
