# A drill blames the wrong controller if one opens at a neighbour

- **Found by** the developers, in `burst-crash` on a machine with ten times the work that it had cores for.
- **Status:** open. It is a false alarm of the checker.
- **Shows** as "a controller owns a record without knowing it". In the record that we read, the fence and every write were controller 7's, and the last read was credited to controller 8.
- **Cause,** by reading: the drill's controllers share one name, and it tells them apart by the site in the owner's name. A session that opens at a neighbour has that one's.
- **Test:** `TestAControllerThatOpensAtANeighbourIsStillTakenForThatOnes`, which passes while the cause is there.
