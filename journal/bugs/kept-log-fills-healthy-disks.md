# The log that is kept for a slow voter fills the healthy voters' disks

- **Found by** an independent model-run test (`cases/disks/kept-log-fills-healthy-disks`).
- **Showed:** one voter of three copied 12 MB over a narrow link. 31,000 writes of 100 bytes then took all 100 MB that a healthy voter had free, and the cell stopped. Under 0.6.0, 40,000 took under 5 MB.
- **Breaks:** a narrow or empty site costs other sites nothing, and a node keeps its reserve of disk.
- **Cause:** `logToKeep` in `core/replica` compares the entries' bytes with the disk's room and with its limit of 1 GiB. Each small append now takes [4 KiB](torn-append-takes-saved-writes.md).
- **Fix:** the store counts the padding of the segments that it holds, and both limits apply to that too.
- **Cost:** the same room holds fewer small writes, so a slow voter may have to start its copy again sooner.
- **Test:** `TestLogIsKeptForAPeerOnlyWhileItsPaddingFitsTheDisk`.
