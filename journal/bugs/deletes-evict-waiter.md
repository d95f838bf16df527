# Deletes of awaited records took a session's other leases

- **Found by** an independent model-run test.
- **Showed:** 2,560 records for which one session waited were deleted at once, and it lost its unrelated lease in that cell.
- **Cause:** each ended wait is a notice, a cell kept 1,024 for a session, and a reader that misses one must give its attachment up.
- **Fix:** a cell keeps two notices for each record that the session has held or awaited at one time, so all of them can end before it reads one. A first fix saved them with the session, up to 1 MiB, which only moved the limit to some 20,000. Each now has its own key, streams send them in pages, and the node reports them as read 10 s after it has sent them, so that the cell can drop all but 1 MiB.
- **Cost:** unread notices count against the cell's memory and disk, and one log entry reports a thousand or more as read. The mark never falls, on purpose: it only keeps more notices, and one that fell with the claims would drop the very burst that it is for.
- **Test:** `TestAStreamOutlastsTheEndOfAllItsSessionsWaits` and `TestUnreadNoticesAreKeptWhateverTheirSize` in `internal/core/lease`.
