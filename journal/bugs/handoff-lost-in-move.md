# A handoff succeeded and never arrived

- **Found by** an independent model-run test (`cases/moves/handoff-lost-in-move`).
- **Showed:** 11 of 150 handoffs just before a freeze left their records unowned.
- **Cause:** the freeze took the grant out of the old stream, and the library gave back a repeat that it did not know.
- **Fix:** it gives such repeats back as unseen, a bundle in one step, and the cell grants them again under new fences if they were pushed and never used.
- **Not taken:** believing the repeat. It may be of a lease that the client has just released, and no time bounds how late a stream is.
- **Cost:** a round trip. Libraries of 0.4.0 still give the record to its pool.
- **Test:** `TestGrantsThatAMoveOvertookAreMadeAgain` in `internal/core/lease`; `TestGrantsThatAMoveOvertookAreAskedForAgain` in `client`.
