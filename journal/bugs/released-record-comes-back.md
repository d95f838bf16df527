# A released record came back to its owner

- **Found by** an independent model-run test (`cases/history/released-record-comes-back`).
- **Showed:** after a request had been withdrawn, a release granted the record to the releaser again.
- **Cause:** a withdrawn request returns the record to its owner, which was meant for the library's own release.
- **Fix:** a plain release frees a record that nobody asks for any more.
- **Cost:** none.
- **Test:** `TestAReleaseAfterAWithdrawnRequestFreesTheRecord` in `internal/core/lease`.
