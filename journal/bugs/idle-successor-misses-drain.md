# A slow drain lost its successor, and left the record with no owner

- **Found by** an independent model-run test (`cases/moves/idle-successor-misses-drain`).
- **Showed:** `DrainTo` named a running controller of another pool, and the work on the recalled record took 70 s. The record then waited in the old pool, with no owner. After 20 s of work it reached the successor.
- **Breaks:** `DrainTo` sends all records to the named controller, whatever its pool, and the drain goes on if the call gives up.
- **Cause:** only the repeats of the call keep the successor attached. A minute after the last, its node finds it idle (`node/gateway/offers.go`). `detach` in `core/lease/recalls.go` lets it go, though a draining session and a recalled record name it. By reading, so does the target of a bundle's handoff by another process.
- **Fix:** a session is not idle while a draining session with records names it, or a recalled record does. It needs format 7.
- **Cost:** a session that is about to leave a cell looks at each of the others once.
- **Test:** `TestANextOwnerIsNotIdle`.
