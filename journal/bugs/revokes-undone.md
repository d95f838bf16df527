# Revoked records went back to their owner, and others lost their failback

- **Found by** independent model-run tests, in `cases/moves`: `revoked-record-inherited-by-owner`, `revoked-record-rejoins-bundle`, `withdrawn-request-undoes-revoke` and `forced-revoke-ends-mates-failback`.
- **Showed:** a revoked record came straight back to its session: as an heir, as the keeper of the rest of its bundle, or because a request for it had been withdrawn. A forced revoke of one record ended the failback of its whole bundle.
- **Cause:** nothing recorded from whom a record was taken. The [first fix](revoked-record-returns.md) closed only failback, and for the whole bundle even when only one record left.
- **Fix:** a revoke marks exactly the records that leave, and any that join them, until their next lease. It ends the owner's failback and its place as their successor, and a deal chooses that session last.
- **Left:** the old session inherits if no other standby [can find room](revoked-bundle-misses-room-elsewhere.md). The record keeps its label, so a bundle that is revoked record by record gathers at one heir.
- **Cost:** eight bytes a record.
- **Test:** `revoke_test.go` in `internal/core/lease`, and the cases.
