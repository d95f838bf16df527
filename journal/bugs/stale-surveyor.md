# A surveyor without UDP kept standbys from new cells

Found by an independent model-run test, `cases/fleet/stale-surveyor`.

**Showed.** A region's surveyor lost UDP, a region was added, and an owner there died. The standby got nothing in 45 s.

**Cause.** The surveyor plans for the cells in its maps, which came only by datagram.

**Fix.** It now [swaps maps over TCP](new-site-never-gets-maps.md) once it hears no neighbour. That also reaches a retired site that is left running.

**Cost.** For up to 12 s after it loses UDP, a surveyor may not know of a new cell.

**Test.** `TestANodeWithoutMapsRefusesAndThenFetchesThemOverTCP`.
