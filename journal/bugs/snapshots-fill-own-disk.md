# A snapshot filled its own disk for good

- **Found by** an independent model-run test (`cases/disks/snapshots-fill-own-disk`).
- **Showed:** a voter with room for two copies kept both, and its cells refused growth.
- **Cause:** the old generation got only a deletion of its keys. The compaction that would have freed it rewrote the new one too, and had no room for a third copy.
- **Fix:** a generation's tables are excised, which writes nothing but the manifest. Compactions never put two generations in one table.
- **Cost:** none known.
- **Test:** `TestAGenerationThatEndsIsFreedWithoutACompaction` in `internal/disk/store`.
