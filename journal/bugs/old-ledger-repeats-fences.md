# An old ledger let a restore repeat fences

Found by the developers, as what was left of [an earlier bug](copied-backup-repeats-fences.md).

**Showed.** With every copy of the ledger older than the last restore, a second restore under the same generation granted the same fences.

**Cause.** The new cluster had the same inputs as the last. We had ruled out the date, since the generation has only nine bits.

**Fix.** The 44 bits below it have room. A restore starts 4,096 fences into its generation for each second since 2026, which lasts until 2060. A repeat of the last generation then starts above the earlier cluster's fences.
That also covers backups of 0.4.0, which have no ledger.

**Still open.** It does not help if the ledger lacks two restores, if a date is wrong, or if the earlier cluster outran the date: by over 4,096 grants a second in one cell, a recovery (97 days' worth) or a vouch (hours).
Fences that follow only the date would fall after one restore with a wrong clock, and below those of clusters in high generations. With no survivor and no trusted clock nothing can know, so the promises still assume an unused generation.

**Cost.** Each year after 2026 takes about four of a restored generation's 512 recoveries.

**Test.** `TestFencesRiseEvenIfAnOldLedgerLetsTheLastGenerationRepeat`. `TestALedgerThatLacksTwoRestoresStillLetsFencesFall` shows what is left.
