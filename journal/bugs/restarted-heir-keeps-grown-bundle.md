# An heir that restarted kept a bundle that it had added to

- **Found by** an independent model-run test (`cases/moves/restarted-heir-keeps-grown-bundle`).
- **Showed:** an heir with failback added a record to an inherited bundle, crashed, and started again. The whole bundle failed back to it, and stayed when the first owner returned. With no added record it went to the first owner.
- **Breaks:** a returning controller gets its records back, except those that were revoked or that their heir has requested.
- **Cause:** the added record has the heir for its origin. `failBack` in `core/lease/recalls.go` moves the whole lot for that one, and `startLease` then overwrites the origin of the others.
- **Fix:** a record that its owner adds to an inherited lot takes that lot's origin. It needs format 7.
- **Cost:** none.
- **Test:** `TestARecordThatAnHeirAddsFailsBackWithItsBundle`.
