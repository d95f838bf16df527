# Deletes of awaited records took a session's other leases

- **Found by** an independent model-run test.
- **Showed:** 2,560 records for which one session waited were deleted at once, and it lost its unrelated lease in that cell.
- **Cause:** each ended wait is a notice, a cell kept 1,024 for a session, and a reader that misses one must give its attachment up.
- **Fix:** a cell keeps two notices for each record that the session has held or awaited at one time, up to 1 MiB. That moves the limit to some 20,000 unread notices with short keys, and does not remove it: that needs a stream that can send a session's whole state again.
- **Cost:** a large session's saved state grows by up to 1 MiB.
- **Test:** `TestAStreamOutlastsTheEndOfAllItsSessionsWaits` in `internal/core/lease`.
