# A failed acquire made its caller the owner after the sidecar's restart

- **Found by** an independent model-run test (`cases/sidecar/failed-acquire-returns-after-sidecar-restart`).
- **Showed:** a queued acquire raised `Unknown` when the sidecar was killed. 2 to 4 s later the same session ran work on the record.
- **Cause:** the dead sidecar's session was granted the record and expired, and the reopened one inherited it. What a cancel needs had died with the sidecar.
- **Fix:** before each request of an acquire, the sidecar writes a receipt to the program's socket. The program gives those of its unanswered calls to the next sidecar, which cancels them before it opens the session.
- **Cost:** one more local message for each acquire. If such a call's cell is down, the session opens up to 3 s later.
- **Test:** `TestTheNextSidecarCancelsWhatTheLastLeftUnanswered`.

To refuse later grants of the key would not do: the record stays in the pool that it never should have joined, and a true inheritance looks the same.

**What that left.** If the cell was away for longer than those 3 s, the cancel went on beside the open session. A cell that came back and dealt the record first left it with that heir.
[Provisional grants](../provisional-grants.md) end that: the session gives such a record back until the cancel is answered, and the cancel recalls any heir that owes it the record.
A true inheritance loses nothing, since it is given back to its pool and comes again. `TestARecordThatIsDealtBeforeItsCancelNeverReachesTheFailedCaller` holds the cancel in a proxy.

To wait without a limit would keep the program from all other cells. To open with no capacity until then would keep it from inheriting there.
