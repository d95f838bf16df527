# A move gave a dead waiter a new TTL

- **Found by** an independent model-run test (`cases/moves/move-restarts-ttl`).
- **Showed:** its record in the new cell failed over after 17.8 s.
- **Cause:** every session with a claim in the home got a new timer.
- **Fix:** one that brings only places in queues, and holds records in the new cell, keeps its timer. An owner still gets a whole TTL, also when a move is undone, since it may believe on the old cell's word.
- **Cost:** none.
- **Test:** `TestOnlyAnArrivingOwnerGetsANewTimer` in `internal/core/lease`.
