# An interrupted request split its bundle

- **Found by** an independent model-run test (`cases/sidecar/python-interrupted-request-splits-bundle`).
- **Showed:** a signal's handler raised in `request` as the grant came. One record then had no owner, pool or label, and the caller kept its two mates.
- **Cause:** the library gave back only the one lease, by a plain release.
- **Fix:** it sends `withdraw`. The sidecar recalls all that came with the grant, waits for the work, and cancels the acquire, as Go does for a caller that gives up. A lease that another call has returned stays.
- **Cost:** 16 bytes for each lease in Go.
- **Test:** `TestProtocol/withdraw` and `TestProtocol/withdraw-held`.
