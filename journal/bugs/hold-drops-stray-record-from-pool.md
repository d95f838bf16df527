# `hold` took a record that it had not asked for out of its pool

- **Found by** the developers.
- **Showed:** a record was handed to a `hold` process that held another. It ended up with no owner and no pool, although a standby of its pool had room.
- **Cause:** `hold` gave it up with a plain release, which says that nobody need own the record.
- **Fix:** it releases the record to its pool.
- **A gap in it,** from an independent model-run test (`cases/clients/hold-frees-stray-record`): if that call failed, `hold` fell back on the plain release.
  It now repeats the call every 3 s until the lease is over (`TestAnUnwantedRecordStaysInItsPoolThoughItsFirstReleaseFails`, which failed before).
- **Cost:** none.
- **Test:** `TestPlainCluster/stray-handoff` in `internal/acceptance`.
- An independent model-run test showed it with a dead owner's record that went to a namesake: `cases/history/namesake-hold-frees-record`.
