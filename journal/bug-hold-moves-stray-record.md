# `hold --pool` moves a record that it has not asked for into its own pool

Not fixed.

- **Found by** the developers, by reading, and shown by `cases/clients/hold-moves-stray-record`, which is expected to fail.
- **Shows:** a record of the pool `radios` is handed to a `hold --pool antennas` of another key. It ends up without an owner in `antennas`, beside a standby of `radios` that has room.
- **Cause:** a grant puts the record in its new owner's pool, and after a handoff the cell keeps nothing of the old one. So `hold` [gives it back](bug-hold-drops-stray-record-from-pool.md) to its own.
  By the code, a Python session with a pool does the same.
- **No fix in the client:** it never learns the old pool. A session without a pool would leave the record's alone, but then `--request` could not recall its own record.
- **A fix in the cell:** keep the old pool with a handed record until its first write, as for an acquire that may be cancelled, and put it back when the record is released to its pool unused.
  That changes the log format, checkpoints and moves of homes.
- **Meanwhile:** have a controller of the proper pool acquire the record.
