# Another cluster's disk of 0.3.0 won a recovery election

- **Found by** an independent model-run test (`cases/restore/foreign-030-disk-wins`).
- **Showed:** a fleet of 0.3.0 was rebooted into a later release, one voter on another cluster's disk. Its log had the latest term, and replaced the cell's own.
- **Cause:** such disks name no cluster, and where none had a mark, the best log won.
- **Fix:** unconfirmed replicas hear every voter first, and compare logs. One sets its files aside if most have
  committed what it lacks, or if their entries prove to be another group's.
- **Cost:** in that one upgrade, a voter that was behind copies the state again. Without proof, [an operator decides](upgrade-drops-only-good-disk.md).
- **Left,** and [since fixed](lagging-foreign-030-disk-follows.md): a foreign log of the same term that ends among the group's last, uncommitted entries, where checkpoints leave nothing to compare.
- **Test:** `TestForeignDisksAmongUnstampedOnesWinNothing` in `internal/server`.
