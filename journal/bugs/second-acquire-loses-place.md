# A session's second `Acquire` lost its place

- **Found by** an independent model-run test: `cases/clients/second-acquire-loses-place`.
- **Showed:** two callers of one Go session waited for a record. When the first gave up, the second went behind controllers that had come later.
- **Cause:** a session has one place in a record's queue, and its first caller cancelled that.
- **A first fix:** a caller that gave up left the place to another that waited on the same terms. One with other terms (a label, `IfExists`) still queued anew.
- **Fix:** [each call has a place of its own](../facts-in-the-cell.md#a-second-acquire).
- **Tests:** `client/places_test.go` and `internal/node/gateway/places_test.go`.
