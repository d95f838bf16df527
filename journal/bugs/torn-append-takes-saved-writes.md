# A torn append took saved writes with it

- **Found by** an independent model-run test (`cases/media/torn-append-takes-saved-writes`).
- **Showed:** all voters lost the block that they were writing at a power cut. Each set its replica aside, and the cell was gone.
- **Cause:** each append wrote the log's last partial block again. The same mistake was in every start, which wrote the whole last segment again in place.
- **Fix:** an append is padded to whole blocks of 4 KiB, and a start puts a copy in the last segment's place. The padding has the form of an unknown protobuf field, so 0.6.0 reads the log and no format is needed.
- **Cost:** the smallest append takes 4 KiB of log and writes 8 KiB, with the zeros that end it. Padding counts towards the next checkpoint, so a cell with few and small writes takes them more often, and its log stays as short as before.
- **The first version** [filled disks](kept-log-fills-healthy-disks.md) and [could not start on full ones](nearly-full-disks-cannot-restart.md).
- **Limit:** Pebble appends to its manifest in place, at each checkpoint. A disk that loses that block sets its replica aside, which costs a group of one voter its data. Disks whose sectors exceed 4 KiB are not covered.
- **Test:** `TestNothingThatIsSyncedIsWrittenOver`, `TestLogIsKeptForAPeerOnlyWhileItsPaddingFitsTheDisk`.
