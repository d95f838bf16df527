# A request was told that its own session held the record

- **Found by** an independent model-run test (`cases/history/request-held-by-itself`).
- **Showed:** about one in ten requests that crossed a handoff.
- **Cause:** the answer overtook the grant.
- **Fix:** the cell says when the caller is the owner, and both libraries then wait and ask again.
- **Cost:** none.
- **Test:** `TestTheOwnerIsToldThatItIs` in `internal/core/lease`; `TestARequestWaitsForAGrantThatIsOnItsWay` in `client`.
