# A followed backup kept its homes in a region that had been retired

- **Found by** an independent model-run test (`cases/backups/followed-restore-names-retired-region`).
- **Showed:** after `retire-region`, the restore of a current followed backup exited 2 and asked for `--region`. A plain backup of that moment restored.
- **Cause:** a feed told a home's region only when its cell changed, and a retired region's cells pass to its successor under their old IDs.
- **Fix:** a backup is told the region whenever the node's maps give another than it was last told, with the next poll of the cell.
- **Cost:** a backup's feed keeps a table of the cells' regions, and builds it again when a map changes.
- **Left:** `behind=0` vouches for writes. The region comes once the node has the new maps.
- **Tests:** `TestABackupIsToldWhenItsHomesCellPassesToAnotherRegion`, which failed without the fix, and the case.
