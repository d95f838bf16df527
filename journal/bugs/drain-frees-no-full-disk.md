# A drain did not free a full disk

- **Found by** an independent model-run test (`cases/disks/drain-frees-no-full-disk`).
- **Showed:** 40 s after the drain, the dismissed replica's 20 MB were still there.
- **Cause:** it was deleted only after its pending writes, and its tombstone, had found room.
- **Fix:** the tombstone is now the name of an empty file, and comes first. The store is then abandoned: writes that find no room are dropped.
- **Cost:** a new form of tombstone; the old is still read. A replica that has waited to open since a restart on the full disk hears of no dismissal until it has a few blocks.
- **Test:** `TestAnAbandonedStoreWaitsForNoRoom` in `internal/disk/store`.
