# A lost region quorum blocked the restore of recovered homes

Found by an independent model-run test, `cases/restore/lost-region-quorum-blocks-restore`.

**Showed.** A cell was lost with its region's quorum. The recovery worked, but `restore --home` was refused.

**Cause.** A restore read every directory, to be sure of every cell.

**Fix.** It takes its scope [as a backup does](stale-backup.md), and needs only the root and the regions that it adds homes to, which it checks before it spends the generation.

**Cost.** None.

**Test.** `TestARestoreNeedsOnlyTheRegionsThatGetHomes`.
