# A watch showed a created record empty first

- **Found by** an independent model-run test (`cases/clients/watch-sees-created-empty`).
- **Showed:** an `owner` change at version 0 came before the put of every create.
- **Cause:** the cell granted, which tells the watchers, before it put (`core/lease/acquire.go`).
- **Fix:** a create shows as its put, which names the owner, and then its grant. Old entries replay in the old order. The history checkers in `cases/history` and `cases/wide` demanded the old order, and now demand the new one, with nothing between the two changes.
- **Cost:** a watcher may see a lease's first put one revision before its `owner` change.
- **Test:** `TestAWatchNeverShowsACreatedRecordEmpty` in `internal/core/lease`, and the case.
