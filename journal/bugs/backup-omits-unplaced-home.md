# A backup left out a home that a restore had yet to place

- **Found by** an independent model-run test (`cases/restore/backup-omits-unplaced-home`).
- **Showed:** a restore added a home, and waited because its region had no cell. A backup taken meanwhile neither listed that home nor warned, so it passed for whole. No acknowledged write was lost.
- **Cause:** a backup took its homes from the regions' maps and the cells, and only the root knew of this one.
- **Fix:** such a home counts as closed until it is restored, as it does once it has a cell. The backup lists it as lost, and warns.
- **Cost:** none.
- **Test:** `TestABackupNamesAHomeThatARestoreHasYetToPlace`.
