# `hold` took a record that it had not asked for out of its pool

- **Found by** the developers.
- **Showed:** a record was handed to a `hold` process that held another. It ended up with no owner and no pool, although a standby of its pool had room.
- **Cause:** `hold` gave it up with a plain release, which says that nobody need own the record.
- **Fix:** it releases the record to its pool.
- **Left open:** if that call fails, `hold` falls back on the plain release, which the library repeats until it is done. The library has no call that releases to the pool.
- **Cost:** none.
- **Test:** `TestPlainCluster/stray-handoff` in `internal/acceptance`.
- An independent model-run test showed it with a dead owner's record that went to a namesake: `cases/history/namesake-hold-frees-record`.
