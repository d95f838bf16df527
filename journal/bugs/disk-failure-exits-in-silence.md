# A node whose disk failed exited without saying why

- **Found by** an independent model-run test (`cases/clients/disk-failure-exits-in-silence`).
- **Showed:** in 8 of 8 rounds the log lacked the reason.
- **Cause:** the node exits at once after a failed sync, and since [logs are queued](log-reader-stalls.md) its last line was still in the queue.
- **Fix:** that exit first passes the queue on. The failed write stays unanswered meanwhile.
- **Cost:** with a stalled reader the exit comes 2 s later.
- **Test:** `TestANodeWhoseDiskFailsSaysWhy` in `internal/acceptance`.
