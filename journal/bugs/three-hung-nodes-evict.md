# Three hung nodes of six cost a healthy owner its leases

- **Found by** the developers, with the drill `search-pauses`, once its victims were no longer excused.
- **Showed:** in one run of 12. The owner's node, its cell's leader and a third node of the region froze for 10 s. Its session was expired although a neighbour that it knew still worked.
- **Wrong guess:** that it had to do with the election. With the voters' reports traced, 16 runs on crowded cores showed it once, in a cell that kept its leader.
  The session's last renewal was proven, and came about 5 s after the freeze: just when a session stops renewing through others while it moves.
- **Cause:** a session was opened at the first node whose connection was ready, and a frozen node's stays so. If the working neighbour's took a moment longer, the session
  went back to the node that it had just left, and waited 3 s there. A node that had stumbled before is left after up to 5 s, so nothing was in hand. We traced the voters, and have the client's part from its code and the test.
- **Fix:** a session is opened only at a node that has just answered a probe. The probes overlap, and each node has 0.3 s before the next is asked. The drill has no excuse now.
- **Cost:** a move takes one more round trip to the node.
- **Test:** `TestAFrozenNodeWhoseConnectionIsReadyHoldsUpNoMove` in `client`.

`search-members-die` still excuses its victims, since there a controller loses every node that it knows of.
