# A Python owner loses its leases when their home moves

- **Found by** the developers (`cases/moves/python-loses-lease-in-move`).
- **Showed:** after a move with no fault, the lease is lost and the record has no owner.
- **Cause:** the client gives a moving home's leases back. The Go library parks them, and believes them again once the new cell has repeated the grants and confirmed a renewal.
- **Not fixed.** We read what a port needs and did not attempt it. Giving back is also how the client settles grants that cross a move, which [several](bug-python-splits-bundle.md)
  [fixes](bug-python-release-overtakes-return.md) rest on, and a mistake there would make two believers where today there is none.
