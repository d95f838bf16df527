# A snapshot ended a watch that was barely behind

- **Found by** an independent model-run test (`cases/disks/watch-compacted-by-snapshot`).
- **Showed:** a watch ended as compacted, 30 small writes behind. Another node could resume it.
- **Cause:** a replica that has loaded a snapshot, or just started, has no earlier changes, and the node took its word as final.
- **Fix:** the node then asks each voter.
- **Cost:** a watch that truly is too far behind learns so after those queries, 2 s later for each voter that is down.
- **Test:** `TestWatchAsksOtherVotersForChangesThatTheNearestLacks` in `internal/node/gateway`.
