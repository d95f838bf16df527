# The comparison of 0.3.0 disks set the only good one aside

- **Found by** an independent model-run test (`cases/restore/upgrade-drops-only-good-disk`).
- **Showed:** three voters had a write, and two of them were rebooted into this release on older copies. The third was taken for foreign, and the write was lost.
- **Cause:** [the first fix for a foreign disk](foreign-030-disk-wins.md) acted on positions alone, which are the same in both cases.
- **Fix:** a disk that is ahead is set aside only if its entries prove it foreign. Otherwise it is [disputed](two-foreign-030-disks-win.md), and the group waits for an operator.
- **Cost:** that wait, also for one foreign disk if checkpoints leave nothing to compare. Only the node's log says why.
- **Left at first:** the dispute [ended if two laggards set their own files aside](two-foreign-030-disks-win.md#laggards-ended-the-dispute).
- **Test:** `TestTheLastGoodUnstampedDiskIsKept` in `internal/server`.
