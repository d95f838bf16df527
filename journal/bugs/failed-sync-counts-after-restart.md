# A write whose sync had failed counted as saved after a restart

- **Found by** a model-made review, from reading.
- **Showed:** on ext4 over a thin device whose pool was full, a sync failed. The log was opened again, read the record and synced it without an error. Once the cache was dropped the record was gone.
- **Cause:** Linux reports a failed writeback once, and keeps the pages as if they were clean. The log wrote a segment again only if its *own* first sync failed.
  A replica's mark allows a disk to be one write ahead, so it would have acknowledged that record. Only a log without direct I/O is exposed: on large sectors, some file systems, and macOS.
- **Fix:** the last segment is always written again, with the same bytes, before it counts. Earlier ones were saved before they got a successor, and are no longer synced at all.
- **Cost:** one write of a few MiB for each replica at a start.
- **Test:** `TestARecordWhoseSyncFailedIsSavedBeforeItCounts`, which needs root and a loop device.
