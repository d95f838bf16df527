# A watch shows a created record empty first (open)

- **Found by** an independent model-run test (`cases/clients/watch-sees-created-empty`).
- **Showed:** an `owner` change at version 0 comes before the put of every create.
- **Cause:** the cell grants, which emits, before it puts (`core/lease/acquire.go`).
- **Fix:** none yet. `cases/history/lib/check.py` demands that very order, so the checker must be replaced with the fix. It changes replay too.
- **Cost:** none.
- **Test:** the case, which is expected to fail.
