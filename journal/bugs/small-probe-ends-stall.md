# A stalled session called itself well because it was not confirmed

- **Found by** `cases/failover/put-beside-session-cannot-write`, on crowded cores only. An owner kept its record for over 30 s. `echo-excuses-stalled-owner` and `short-deadlines-hide-stalled-owner` failed there too, untraced.
- **Showed:** the session said that it was stalled, moved, and under 3 s later said that it was well. That repeated every 9 s.
- **Cause,** from the nodes' traces and by reading: a small probe proves something only behind a request that waits, and missing confirmations counted as such a request. The next node had had the session as a guest, gave it no trial, and so confirmed nothing.
  The small probe then passed on the new connection, just before the expiry.
- **Fix:** with no request or event ahead of it, only an echo ends a stall.
- **Test:** `TestMissingConfirmationsEndNoStall` in `client`, which failed before.
