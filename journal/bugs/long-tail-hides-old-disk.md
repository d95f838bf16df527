# A long uncommitted tail hid an old disk from its high-water mark

- **Found by** an independent model-run test, by reading. It did not show on real processes, where the tail stayed short.
- **Cause:** a [high-water mark](vouch-accepts-disk-known-old.md) was an index alone. An image of a leader that was cut off can end beyond it, in entries that were never committed, and could then be vouched for.
- **Fix:** the mark also has its entry's term, and a log that ends in an earlier one is exposed.
- **Cost:** 2 bytes for each mark.
- **Test:** `TestALongLogOfAnOldTermIsBehindItsHighWaterMark`.
