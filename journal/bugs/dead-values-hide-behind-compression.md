# Dead values stayed on disk beside live ones that compress well

- **Found by** the developers, in tracing a failure of `cases/disks/second-snapshot-never-freed` on a busy machine.
- **Showed:** in that case 24 MB of live records take 7 MB in tables, and a store is compacted only once its tables reach 53 MB. So up to 46 MB of dead values could stay for good, where the case allows 40.
  We infer that a compaction early in the overwrites left that much. The failed run kept no log, and we could not make the case fail again.
- **Cause:** the rule compared compressed tables with uncompressed live data.
- **Fix:** a store whose log is at rest also goes by its count of overwritten bytes.
- **Cost:** one compaction after a burst of overwrites, which may find little to free.
- **Test:** `TestDeadValuesCannotHideBehindLiveOnesThatCompressWell`.
