# A start could write over acknowledged bytes

- **Found by** the developers, by reading.
- **Showed:** on a full disk, a start wrote the log's last segment again in place. A power cut in that moment could have damaged saved entries.
- **Cause:** a start saves that segment again, since a failed sync may have left its end only in the cache. It does so in a copy, and fell back on the file itself after any error.
- **Fix:** only a lack of room has a fallback, and that writes nothing. It syncs the file, drops it from the cache, and takes what the disk has. An append whose sync failed was never acknowledged, and may go.
- **Cost:** outside Linux, a start waits for room for the copy.
- **Tests:** `TestAStartWithoutRoomWritesNothingOver` and `TestWithoutRoomARecordWhoseSyncFailedDoesNotCount`, both on ext4 over a thin device.
