# An election let a move give a dead owner a new TTL

- **Found by** an independent model-run test (`cases/history/election-lets-move-restart-ttl`).
- **Showed:** an owner with a TTL of 10 s died, a move waited for its expiry, and the old cell's leader stopped. The waiter had the grant after 17 to 21 s.
- **Cause:** a follower, and a leader before its first tick, said that no expiry was near, and the move took that for knowledge. It also looked at its target for up to 2 s after it had asked.
- **Fix:** only a leader's word counts, a new leader says that an expiry may be near, and this is the last question before the freeze.
- **Cost:** a move waits out an election in its old cell.
- **Test:** `TestNoHomeFreezesForATargetThatDiesWhileTheMoveIsPrepared` in `internal/control/steward`, and the case.
