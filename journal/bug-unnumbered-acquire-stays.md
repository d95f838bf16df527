# An acquire without a request ID outlives its node (open)

- **Found by** an independent model-run test (`cases/history/unnumbered-acquire-stays`).
- **Showed:** its node was killed before it answered, and 16 s later 3 of 3 records were held for a caller that had no ID to cancel.
- **Cause:** the ID and the duty to cancel live only in that node's memory (`node/gateway/acquire.go`), and no event names the grant.
- **Fix:** none yet, and no code was tried. Ending the lease could make two believers, and requiring an ID would break the manual's curl steps. Pushing the grant as an event too is untried.
- **Cost:** none.
- **Test:** the case, which is expected to fail.
