# A feed from now that was killed at once began again

- **Found by** an independent model-run test, by reading.
- **Showed:** `feed --from-now --cursor` had printed its first status, and its cursor's file was still empty. After a kill it would start from now again, and skip the writes between.
- **Cause:** the cursor was saved only every 0.5 s.
- **Fix:** it is also saved before the first status is printed.
- **Cost:** one more write of the file at the start.
- **Test:** `TestAFeedsCursorIsSavedByItsFirstStatus`. On real processes an independent model-run test saw such a feed miss 45 of 45 writes before, and none now.
