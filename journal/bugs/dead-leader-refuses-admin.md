# A change of the fleet was refused long after a quorum had a new leader

- **Found by** an independent model-run test (`cases/fleet/dead-leader-refuses-admin`).
- **Showed:** 10 s after a region quorum's leader had died, the first `admin apply` at most nodes said that the quorum had no majority. A repeat worked.
- **Cause:** it gave each directory the 2 s that are meant for callers who can ask the cells instead. A node's first call after a leader's death takes about that long; why was not traced.
- **Fix:** `apply` and the retirements wait 6 s.
- **Cost:** their refusal takes 4 s longer if a quorum is really down.
- **Test:** the case only, since a Go test would be timed.
