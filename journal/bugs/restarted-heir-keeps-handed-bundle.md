# An heir that restarts keeps a bundle into which it was handed a record

- **Found by** an independent model-run test (`cases/moves/restarted-heir-keeps-handed-bundle`).
- **Shows:** an heir with failback is handed a record with the label of an inherited bundle, crashes, and starts again. The whole bundle fails back to it, and stays when the first owner returns. If the heir creates that record itself, the bundle goes to the first owner.
- **Breaks:** a returning controller gets its records back, except those that were revoked or that their heir has requested.
- **Cause,** by reading: `arrived` in `core/lease/bundles.go` calls `joinRecall` and not `join`. So a pushed record does not take its lot's origin, and [the earlier fix](restarted-heir-keeps-grown-bundle.md) misses it.
- **Fix:** `arrived` joins every record that is not itself inherited to its owner's inherited lot *(format 7)*.
- **Cost:** none.
- **Tests:** the case, and `TestARecordThatIsHandedIntoAnInheritedBundleFailsBackWithIt`.
