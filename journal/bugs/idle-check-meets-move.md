# A healthy owner was detached as idle

- **Found by** an independent model-run test (`cases/moves/idle-check-meets-move`).
- **Showed:** up to 13 of 600 controllers lost their leases in a move.
- **Cause:** a freeze parks the session's claims, and its node's routine check came before the notice.
- **Fix:** a session is not idle while it has yet to hear of a move.
- **Cost:** none.
- **Test:** `TestASessionIsNotIdleUntilItHasHeardOfAMove` in `internal/core/lease`.
