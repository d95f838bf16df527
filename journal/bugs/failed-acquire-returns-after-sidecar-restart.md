# A failed acquire made its caller the owner after the sidecar's restart

- **Found by** an independent model-run test (`cases/sidecar/failed-acquire-returns-after-sidecar-restart`).
- **Showed:** a queued acquire raised `Unknown` when the sidecar was killed. 2 to 4 s later the same session ran work on the record.
- **Cause:** the dead sidecar's session was granted the record and expired, and the reopened one inherited it. What a cancel needs had died with the sidecar.
- **Fix:** before each request of an acquire, the sidecar writes a receipt to the program's socket. The program gives those of its unanswered calls to the next sidecar, which cancels them before it opens the session.
- **Cost:** one more local message for each acquire. If such a call's cell is down, the session opens up to 3 s later.
- **Test:** `TestTheNextSidecarCancelsWhatTheLastLeftUnanswered`.

To refuse later grants of the key would not do: the record stays in the pool that it never should have joined, and a true inheritance looks the same.

**What is left.** If the cell is away for longer than those 3 s, the cancel goes on beside the open session. A cell that comes back and deals the record before it takes the cancel leaves it with that heir, unless it came from another pool.
`TestARecordThatIsDealtBeforeItsCancelStillStaysWithTheFailedCaller` shows it by holding the cancel in a proxy.
On unchanged processes it did not show in 12 rounds of 8 records, with a majority of the cell paused or killed for 5 to 20 s.

No small fix was found, and none was built:

- To wait without a limit would keep the program from all other cells. To open with no capacity until then would keep it from inheriting there.
- The sidecar could hold such a grant back until the cancel is answered. But the answer does not say whether the grant stems from the failed acquire, and to release a true inheritance would take it out of its pool.
- The cell takes the reopened session for any heir of the pool, since it has a new token. A cancel that named it could recall the record, but that changes the protocol and what a log entry does.
