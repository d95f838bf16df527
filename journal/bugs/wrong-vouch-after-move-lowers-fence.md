# A fence fell after a wrong vouch that lost a home's arrival

- **Found by** an independent model-run test (`cases/media/wrong-vouch-after-move-lowers-fence`).
- **Showed:** fence 67108870 was followed by 67108867, on a record that never moved.
- **Cause:** an arriving home lifts the whole cell's fence to that of its source, which one true vouch had raised by 2^26. The [leap of an era](vouch-accepts-recent-image.md) allowed only for lost grants. A lost restore or vouch had the same effect.
- **Fix:** a leap goes above all that is known, and at least to a value drawn from the date.
  - Before a vouch, the node finds the highest fence of the root's map and of every cell's replicas that answer, and tells the present voters. The era's first entry carries that, and goes 2^26 above it. This uses no clock.
  - The entry also goes at least as far into the generation as [a restore of that date](old-ledger-repeats-fences.md), plus 2^26 for each era. This covers leaps of which no trace is left.
  - A recovery starts above all that a date can give, so it still needs no clock.
- **Why not a counter for each home:** it would not cover a lost vouch or restore. It was not built.
- **Why a step for each era:** with the date alone, a cell is ahead of it for the 4.5 hours after a vouch, and two wrong ones in that time would give the same fences.
- **Cost:** a vouch can take 4 s longer. Fences then have 12 digits or more. A generation has room for about 380 recoveries, where it had 500.
- **Left:** fences can still fall if no replica that answers has seen the lost leap, *and* the date does not cover it. That takes a wrong date, a recovery in this generation, a source with more vouches than this cell in the last hours, or over 4,096 grants a second since the source's leap.
  [Some such gap must stay](../impossible-recoveries.md#fences-after-a-leap-that-left-no-trace), though this one is not the least: [a second review](../impossible-recoveries.md#a-second-review) found that a counter for each home would narrow it.
- **Tests:** the case, `cases/media/wrong-vouch-loses-home-ahead-of-date`, `TestAVouchPassesAnEarlierOneThatItKnowsNothingOf`, `TestAnEraPassesTheFencesOfOtherCellsWithoutADate` and `TestARecoveryPassesAVouchOfAnyDate`.
  `TestAVouchStillStaysBelowAnUnseenCellThatIsAheadOfTheDate` shows what is left.
