# An owner that died during a move got a whole new TTL

- **Found by** the developers (`cases/moves/owner-dies-in-long-move`).
- **Showed:** an owner with a TTL of 10 s was killed as its home of 40 MB froze. Its record was granted again after 15.3 s.
- **Cause:** the new cell knew nothing of the silence, and started the TTL when the home arrived.
- **Fix:** the last page names the owners that the old cell's leader has not heard, and the step says how long the home has been frozen. The new cell's voters take the shorter of the two off the first timer, and leave at least 3 s. That is safe because the old cell extends no lease once it has the freeze. A voter that may be replaying its log takes nothing off.
- **Options that lost:** to hold the last page until the old cell has expired the owner would stall the whole home. To take off the frozen time alone would shorten healthy owners' TTLs.
- **The rest of it:** an owner that was attached to the new cell too still got a whole TTL (`cases/moves/known-owner-dies-in-long-move`), and so did one that had expired during a move that was then called off.
  A timer now keeps the later of its own deadline and what is left of the TTL. The same holds for a waiter. [Three ways round that](stalled-move-restarts-ttl.md) were closed later.
  An independent model-run test then held the last page up for 7 s, by pausing the target (`cases/history/stalled-move-restarts-ttl`), so that what it said was out of date. After a move of over a second the old cell now says it again, and voters that have not heard the owner since shorten its timer.
- **Cost:** an owner that was silent during the move has less time to find the new cell.
- **Test:** `TestAMoveCarriesTheSilenceOfOwners` and `TestAnOwnerThatExpiresInAMoveThatIsCalledOffGetsNoNewTTL` in `internal/core/lease`, the tests of `arrival_test.go` in `internal/core/liveness`, and the cases.
