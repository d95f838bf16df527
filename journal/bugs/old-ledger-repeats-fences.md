# An old ledger let a restore repeat fences

Found by the developers, as what was left of [an earlier bug](copied-backup-repeats-fences.md).

**Showed.** With every copy of the ledger older than the last restore, a second restore under the same generation granted the same fences.

**Cause.** The new cluster had the same inputs as the last. We had ruled out the date, since the generation has only nine bits.

**Fix.** The 44 bits below it have room. A restore starts 4,096 fences into its generation for each second since 2026, which lasts until 2060. A repeat of the last generation then starts above the earlier cluster's fences.
That also covers backups of 0.4.0, which have no ledger.

**Still open.** It does not help if the ledger lacks two restores, if a date is wrong, or if the earlier cluster outran the date: by over 4,096 grants a second in one cell, a recovery or a vouch (hours).
A rule that covered two lost restores [would need a right date even when the ledger is right](../impossible-recoveries.md#fences-after-a-leap-that-left-no-trace), so the promises still assume an unused generation. [A second review](../impossible-recoveries.md#a-second-review) agrees.

**Cost.** The dates take the first quarter of each generation, and so 128 of its 512 recoveries.

**Test.** `TestFencesRiseEvenIfAnOldLedgerLetsTheLastGenerationRepeat`. `TestALedgerThatLacksTwoRestoresStillLetsFencesFall` shows what is left.
