# A reclaimed record that was never written left its pool

- **Found by** an independent model-run test (`cases/clients/reclaimed-record-leaves-pool`) of the fix that takes back leases outside a narrowed certificate.
- **Showed:** the lease was revoked, and the record stayed free and in no pool, beside a standby with room.
- **Cause:** the node ended every withdrawn lease by cancelling its acquire. That puts back the pool and label of a record that nobody has written, which is right only if the caller never had the grant.
- **Fix:** the cell names the acquire only of an unanswered grant. The node ends the others by their fence, as it did inherited ones.
- **Cost:** none.
- **Test:** `TestAReclaimedRecordStaysInItsPoolThoughItWasNeverWritten` in `internal/core/lease`, and the case.
