# A refused acquire took a record out of its pool

- **Found by** an independent model-run test (`cases/history/refused-acquire-changes-pool`).
- **Showed:** 4 of 4 records never reached their standby, after a waiter of another pool had given up just before the owner closed.
- **Cause:** a grant overwrote pool, origin and label, and a cancel put back only an empty pool. The library said "refused" before the cancel had left, and released a late grant to its own pool.
- **Fix:** a record keeps what a grant overwrote until its first write, and a cancel puts that back, also after an expiry. A waiter is refused only once the cell has taken its cancel, and is otherwise told "unknown". Neither library releases a grant that a cancel will undo.
- **Cost:** a queued acquire that gives up returns a round trip later, at most 1 s. An unwritten record that had a pool or label keeps them in memory.
- **Test:** `TestACancelPutsBackWhatItsGrantOverwrote` in `internal/core/lease`; `TestAWaiterIsRefusedOnlyOnceItHasLeftTheQueue` in `client`.
