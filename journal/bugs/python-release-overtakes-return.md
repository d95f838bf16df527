# A Python release split a bundle that a move had just taken

- **Found by** the developers, with `make audit-moves`.
- **Showed:** an heir got two records of a bundle of three. The third was free, and had lost its label.
- **Cause:** a move ends a Python session's leases, and the session gives each bundle to its pool. A program that called `release` just then sent a second, plain
  release of its one record, since the mates were lost. Both waited for the new cell, and the plain one applied first.
- **Fix:** `release` leaves an ended lease alone, as Go's does.
- **Cost:** none.
- **Test:** `test_a_release_does_not_overtake_the_return_of_its_lost_bundle` in `python/test_moves.py`.
