# Voters with nearly full disks serve, but not after a restart

**Open.**

- **Found by** an independent model-run test (`cases/disks/nearly-full-disks-cannot-restart`).
- **Showed:** a cell served with 1 MB free at two of its three voters, and no more once they were restarted. Under 0.6.0 it serves again.
- **Breaks:** on short disks, reads and deletes go on.
- **Cause:** `readSynced` in `disk/wal` waits for room for [a copy of the last segment](torn-append-takes-saved-writes.md), even after an orderly stop.
