# A Python owner lost its leases when their home moved

- **Found by** the developers (`cases/moves/python-loses-lease-in-move`).
- **Showed:** after a move with no fault, the lease was lost and the record had no owner.
- **Cause:** the client gave a moving home's leases back.
- **Fix:** it does as the Go library does. The old cell's notice takes a lease off that cell's attachment, with the deadline that it has.
  A repeat at a higher epoch puts it on the repeating cell's, whether or not the notice has come. What was not repeated when the node says `MOVED` is lost.
  - A bundle's grants are taken together. Otherwise the old attachment could end between two pages, and leave half of the bundle lost.
  - `held` and `lost` take the session's lock. Without it a thread could pick up the old attachment, and then read a deadline from after the notice.
  - The client asks for brief repeats, so that a move does not send its values again while the deadline runs.
- **What is still given back:** a lease that was [lost before its repeat came](python-keeps-lost-lease.md), or was not repeated. Each bundle goes in one step.
- **Cost:** a lock in `held`, not measured.
- **Test:** `python/test_moves.py`. Seven of its ten new tests fail on the old client; the others guard what it did right by giving up.
  `moves/python-splits-bundle` and `clients/python-move-evicts-other-homes` allowed the loss, and now forbid it.
- **Found on the way:** the worker of `clients/python-history` died at its last line on a name that no longer existed, so the check for hung calls saw nothing.
