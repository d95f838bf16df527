# Voters with nearly full disks serve, but not after a restart

- **Found by** an independent model-run test (`cases/disks/nearly-full-disks-cannot-restart`).
- **Showed:** a cell served with 1 MB free at two of its three voters, and no more once they were restarted. Under 0.6.0 it serves again.
- **Breaks:** on short disks, reads and deletes go on.
- **Cause:** `readSynced` in `disk/wal` waits for room for [a copy of the last segment](torn-append-takes-saved-writes.md), even after an orderly stop.
- **Fix:** without room for the copy, the segment is written again in place, as under 0.6.0.
- **Cost:** a power cut during such a start can damage the replica, on a disk that loses the block it is writing.
- **Left:** with the fix the case still failed 1 run of 8, on a busy machine. By that run's log, a checkpoint after the restart took the last megabyte. It has not been traced.
- **Test:** the case, which is a known issue.
