# A recovery hid the history of a home that had left the cell

Found by an independent model-run test, `cases/feeds/recovery-drops-moved-homes-history`.

**Showed.** The feed gave 0 of 10 writes and `COMPACTED`, though two running sites had them.

**Cause.** No site of a retired cell was asked.

**Fix.** Its last voters are asked, by the route table and the root's map. The list of its earlier voters ended with its state.

**Cost.** None.

**Test.** `TestAReaderIsTooLateOnlyOnceEveryKeeperHasSaidSo`.
