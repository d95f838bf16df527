# A backup of many small records never restored

Found by an independent model-run test, `cases/restore/small-records-never-restore`.

**Showed.** A home of 50,000 records of 16 bytes was backed up, `--dry-run` said that it could be restored, and the restore looped on "over the limit of 262144 fields". `recover-cell` sent the same pages, after retiring the cell.

**Cause.** A page ended by bytes alone and was sent whole, while a node also limits the fields of a request.

**Fix.** `File.Pages` cuts pages to 4,096 records as they are read, so existing files restore. Looking at the other limits found that the list of homes is a request too: with 50,000 homes it came within 5% of that limit, and each repeat redid a step for every home within one timeout. Homes now go 2,048 to a call, finished steps are skipped, and the dry run checks the limit of homes, the cells' room and that the ledger can be written. After a failed page, fewer are sent at once.

**Cost.** More, smaller commands. Whether the records will fit the new cluster's memory is not known in advance: the restore waits, and names the site.

**Test.** `TestRecordsAtEveryLimitAreRestored`, `TestAsManyHomesAsAFleetMayHaveAreRestored`.
