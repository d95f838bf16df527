# Sectors of 8 KiB stopped a node

- **Found by** an independent model-run test (`cases/assumptions/large-sectors-stop-node`).
- **Showed:** the first write of the log failed with "invalid argument".
- **Cause:** the log bypasses the page cache in blocks of 4 KiB, which such a device refuses.
- **Fix:** on that error the segment goes through the page cache, synced as before. It costs one failed call for each segment.
- **Test:** `TestAWriteThatIsTooSmallForTheSectorsIsMadeAllTheSame` in `internal/disk/wal`.
