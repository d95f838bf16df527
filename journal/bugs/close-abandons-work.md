# Close did not wait for work that handed off or deleted its record

- **Found by** an independent model-run test (`cases/history/close-abandons-work`).
- **Showed:** with no fault. A `Work` that handed its record to a peer as its session closed was told unknown, and the pool's heir got the record.
  One whose delete or handoff was refused could not save its last state.
- **Cause:** `Close` took a lease that had ended for the controller as finished, although the cell had yet to decide and its `Work` still ran. Nor did a closing session resume a lease.
- **Fix:** `Close` waits for the `Work` and `Notify` of every lease that it has recalled, whatever becomes of the lease, and for each release or handoff that a caller waits for. Until it stops waiting, a refusal resumes the lease, as recalled.
  Python's `close` promises no such wait.
- **Cost:** a release in a dead cell holds up `Close` for its 5 s, as a write does.
- **Tests:** `TestCloseWaitsForWorkThatHandsOffOrDeletes` and `TestCloseWaitsForAReleaseAndNoLeaseResumesAfterIt`, which failed without the fix, and the case.
