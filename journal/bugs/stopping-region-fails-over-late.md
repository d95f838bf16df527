# An orderly stop failed over later than a kill

- **Found by** an independent model-run test (`cases/promises/stopping-region-fails-over-late`).
- **Showed:** a region's nodes got SIGTERM and stayed down. With a TTL of 10 s and syncs of 1 s, records had neither a write nor a grant for up to 16.7 s.
- **Cause:** a session stops writing when its node sends it away, but renewed on at that node for 3 s, and so earned 3 s more.
- **Fix:** sessions now [find the other regions](second-address-ignores-refuge.md). One with a TTL of over 8 s that finds no node says in those renewals that it cannot write, so they earn no new permit.
- **Left:** a stopping node asks its sessions' sponsors for patience. So a controller that can reach no other node is still replaced later than after a kill, within the 15 s.
- **Cost:** none.
- **Test:** `TestADismissedSessionEarnsMoreTimeOnlyIfItsTTLIsShort`.

## A second cause: two elections, after the move

- **Found by** the developers: with three copies on two cores, the case took 15.1 s in one run of six.
- **Cause:** a node gave up its leaderships only after its sessions had left, and told its peers that it was stopping only then. So the first to finish chose a neighbour that was stopping too.
  That won 4.5 s after the signal and left, and the cell had its next leader at 8.8 s. After a kill there is one election, beside the move.
- **Fix:** a stopping node's followers resign at once, and its leaders a heartbeat later, when they have heard who else is stopping. On idle cores the cell had its new leader after 3.6 s, where it took 6.6 s.
- **Wrong guess:** that the wait for one more renewal had made it worse. Sessions write throughout that wait.
- **The runs of 23 to 25 s** are not the stop's doing. With three copies on two cores of a busy machine, the old build, the new one and the control, which kills, each took that long in three runs of three, side by side.
  Nodes there logged late renewals even before the signal.
- **Cost:** a leader with no sessions stops up to 0.4 s later. If all of a cell's voters stop, it pushes no grants in their last 3 s.
- **Left:** a successor that gets its own signal over a heartbeat later still means a second election.
- **Test:** `TestALeaderPassesOverASiteThatStopsJustAfterIt`.
