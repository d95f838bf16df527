# A healthy owner was detached as idle

- **Found by** an independent model-run test (`cases/moves/idle-check-meets-move`).
- **Showed:** up to 13 of 600 controllers lost their leases in a move.
- **Cause:** a freeze parks the session's claims, and its node's routine check came before the notice.
- **Fix:** a session is not idle while it has yet to hear of a move.
- **Cost:** none.
- **Test:** `TestASessionIsNotIdleUntilItHasHeardOfAMove` in `internal/core/lease`.

## A second cause

The case still lost one owner of 600 now and then. Two copies on two cores showed it in two of eight runs that reached their verdict.

- **Wrong guesses:** the idle check again; a touch that waits out its pause as the home arrives; and a crowd's patience that lapses once the mean gap has grown.
  A shadow of the crowd with a slower mean allowed no more in the withdrawals that we looked at.
- **Cause:** the silence was real. The move filled the cores, and the traced session renewed after a gap of about 1.2 s, and then not for 1.8 s. The first gap had earned 3.2 s of patience.
  But a node asks for that with the next renewal, which was the one that the second stall held up.
- **Fix:** a sponsor applies the same formula to the gap that it has seen itself.
- **Cost:** an owner that dies right after its first renewal after a stall gets the patience that it would have had one renewal later.
- **What remains** is the rule itself: a first silence of a whole TTL ends a session.
- **Test:** `testdata/lateness.txt` in `internal/core/permit`, whose session ends without the fix.
