# An upgrade missed a successor that was at a neighbour

- **Found by** the developers, by reading.
- **Showed:** the new process had to open at a neighbour, while the old one was at its own node. The old one's records went to the pool.
- **Cause:** only the leaving session's node and that of its own site looked for a successor.
- **Fix:** the three nodes that stand in for the site are asked too, side by side and once each. Only another run of the same controller counts there.
- **Cost:** a close or drain in a pool that finds no such successor at its own node takes a round trip more, and 0.4 s more while one of the three is down.
- **Left:** a successor at a node that is none of those, because its program lists that one itself.
- **Test:** `TestASessionAtItsOwnSiteFindsItsSuccessorAtANeighbour`.
