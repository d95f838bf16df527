# Two excuses had no limit in time

- **Found by** the developers, as they [bounded the others](cut-owners-excuse-each-other.md).
- **Showed:** by reading. Starved voters kept a cut owner for as long as most other sessions were unproven, beside a healthy standby. And an owner that saved
  nothing counted as slow if the leader answered it now and then, so it stayed while every session was slow.
- **Cause:** "slow" mixed owners that reach the cell late with owners that get no write through. Promise 3 is about the second kind only.
- **Fix:** a way on which nothing has been settled for 3.9 s is cut. A cut owner's 7 s stand still only while the cell is starved or its disks are slow, and no heir could take over:
  there is no leader, or no session reaches it. A slow owner does get writes through, so it stays for as long as its cell is starved and a quarter of the others are late.
  Before, one lucky session of 200 ended the excuse of all, and that made nearly every false failover of the [ten-core drill](mass-false-failovers.md).
- **Later,** the excuse for slow disks [was removed](slow-disks-evict-long-ttls.md).
  A site also said "slow" for as long as the cell kept answering that it was starved, until that [was bounded](stuttering-leader.md).
- **Cost:** an owner that is only slow can stay in doubt on a starved cell, beside a standby that does better.
- **Tests:** `TestABurdenKeepsACutOwnerOnlyWhileNoHeirCouldTakeOver` and `TestABurdenedCellKeepsItsSlowOwnersThoughOneSessionDoesWell` in `internal/core/liveness`,
  and `TestWritesThatComeAnewDoNotHideAFruitlessWay` in `internal/net/route`.
