# A wrong vouch repeated fences

- **Found by** the developers by reasoning, and shown by an independent model-run test (`cases/media/vouch-accepts-recent-image`).
- **Showed:** an operator vouched for an image that no present voter could expose. A write was lost, and its fence was granted again.
- **Cause:** a vouched disk counted as a proven one in every way.
- **Fix:** terms are grouped into eras of 2^32. A vouch counts only once its replica has pledged to an election in a new era, and a cell raises its fences by 2^26 for each era as it applies that era's first command. A command by the winner would not do: it might die first, and its successor would know of no vouch.
- **The step** allows for 67 million lost grants. A recovery without a survivor leaps 2^35, which stays above 511 such steps.
- **Cost:** fences jump after every vouch, a true one too. They do so from format 7 on.
- **Still open:** the write is lost, which [no design avoids](../impossible-recoveries.md#a-wrong-vouch). Leases that only the lost entries had ended [are valid again](wrong-vouch-revives-lease.md).
- **Later:** the step was too small if the lost entries held another leap. [That has its own fix](wrong-vouch-after-move-lowers-fence.md).
- **Tests:** `cases/media/wrong-vouch-repeats-fence`, `TestEachEraRaisesTheFencesOnce`, `TestAVouchCountsOnlyInANewEraAndNeedsForceAgainstASuspicion`.
