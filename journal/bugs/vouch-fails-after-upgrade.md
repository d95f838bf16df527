# A vouch did nothing for disks of 0.3.0

- **Found by** an independent model-run test (`cases/restore/vouch-fails-after-upgrade`).
- **Showed:** a fleet of 0.3.0 lost power and booted into a later release, with one region down. `admin vouch` exited 0, and 45 s later the cell had no leader.
- **Cause:** an unconfirmed replica dropped every recovery election until it had heard three peers. A vouched majority has two.
- **Fix:** it waits to hear all of them for [only 2 s](foreign-030-disk-wins.md). It costs nothing.
- **Test:** `TestVouchingRestartsUnstampedDisks` in `internal/server`.
