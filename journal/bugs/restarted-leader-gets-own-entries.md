# A restarted leader was sent entries in its own name, and panicked

- **Found by** the developers, in the simulator at `09c9fb0` with TTLs of 7, 10 and 5.5 s and seed 48. It was not seen on the real programs.
- **Showed:** Raft panicked on a message that was addressed to its sender.
- **Cause:** followers of a silent leader even out their logs in its name. They told that leader by the site last heard leading, which need not be its own, and so could take it for a follower after its restart.
- **Fix:** they leave out the leader's replica too.
- **Cost:** none.
- **Test:** `TestARestartedLeaderIsSentNoTailInItsOwnName`. The seed shows the panic only at that commit, where it passes with the fix.
