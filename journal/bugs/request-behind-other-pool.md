# A request recalled a record for another pool's waiter

- **Found by** the developers, by reading, and shown by `cases/clients/request-behind-other-pool`.
- **Showed:** the owner gave the record up, a waiter of another pool got it, and the request went on waiting with neither a grant nor `ErrHeld`.
- **Cause:** a request recalled at once but queued last, and cannot recall from another pool.
- **Fix:** it takes its place before the first waiter of another pool, as it already passed those for part of a bundle. They keep their order, and a read shows the queue as it will be served.
- **Not chosen:** `HELD` while such a waiter is queued. One waiting tool would then stop every request within the pool.
- **Cost:** a new log format, so that earlier entries replay as they did. Requests can keep another pool's waiter waiting, as handoffs can.
  A handoff still comes before the queue: if a recalled owner hands the record to another pool, the request [ends](request-waits-at-other-pool.md).
- **Tests:** the case, and `TestARequestGoesBeforeTheWaitersOfOtherPools` in `internal/core/lease`, which failed without the fix.
