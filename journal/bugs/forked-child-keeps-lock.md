# A node now and then found its new data folder in use

- **Found by** the developers, as one failure of `TestARecoveryOutlivesItsTarget` on a busy machine.
- **Showed:** a node that was started just after its folder had been formatted exited with "is in use by another process".
- **Cause,** by reading: a lock lasts until every copy of its descriptor is closed. A child that a parallel test forks holds such a copy until it starts its program.
- **Fix:** the lock is released before its descriptor is closed.
- **Cost:** none.
- **Test:** `TestALockEndsAlthoughItsDescriptorHasACopy` in `internal/disk/datadir`.
