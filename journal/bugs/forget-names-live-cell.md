# A second `forget` of one cell failed

- **Found by** an independent model-run test (`restore/forget-names-live-cell`).
- **Showed:** at a site that had forgotten a cell and caught up again, `kestrel forget` failed with "file exists".
- **Cause:** the replica's folder always got the name `ID.retired`.
- **Fix:** it gets the first free name of `ID.retired`, `ID.2.retired` and so on.
- **Rejected on paper:** replacing the older folder, which may hold the only copy of a write.
- **Test:** the case and `TestForgettingACellAgainKeepsEveryCopy`.
