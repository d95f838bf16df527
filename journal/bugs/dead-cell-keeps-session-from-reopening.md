# With a short timeout, a session never reopened while one cell was down

- **Found by** an independent model-run test (`cases/sidecar/dead-cell-keeps-session-from-reopening`). No release had it.
- **Showed:** an acquire waited in a cell that lost its majority, and its sidecar, with `--timeout 2s`, was restarted. The session was still closed after 30 s, though a new one worked.
- **Cause:** the sidecar waited 3 s for the cancel of that acquire before it opened the session, and the library gave the whole call 2.5 s. It hung up and tried again with the same receipt, for ever.
- **Fix:** the sidecar waits for at most half of its timeout.
- **Cost:** with a timeout under 6 s, a slow cancel goes on beside the open session sooner. [That leaves a race](failed-acquire-returns-after-sidecar-restart.md).
- **Tests:** `TestCancelsInADeadCellLeaveTimeToOpen`, and the case.
