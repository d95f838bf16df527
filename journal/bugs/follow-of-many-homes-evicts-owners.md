# A followed backup of many homes evicts the owners at small nodes

- **Found by** an independent model-run test.
- **Showed:** three nodes of 256 MiB have 19,203 homes. `backup --follow` takes each to over 350 MiB, no write is saved for 40 s, and leases are lost, in 2 runs of 2. In a third, by the developers, the nodes grew as much but no lease was lost. With 6,403 homes, or with 2 GiB, no lease is lost.
  That was worse than 0.6.0, which in one run refused the follower and lost no lease.
- **Cause,** by reading: a feed is admitted at 4 KiB a home, but all its homes catch up at once, at about 15 KiB each. Any feed of every home should do the same.
- **Fix:** 1,024 of a feed's homes catch up at once, and the rest wait without a goroutine. Each cell may have 20 beyond that, so a dead one holds up no other. Homes that wait for a cell that fails count as unreachable.
  Side by side, the old build lost a lease at 356 MiB, and the new one none at 199 MiB.
- **Cost:** on a crowded machine the follower was current after 60 to 70 s, where the old build took under 40 s. Feeds of up to 1,024 homes run as before.
  Beside a dead cell of thousands of homes, other cells' writes reached a feed up to 8.9 s late, and before the fix 3.5 s, in one run each.
- **That broke `from_now`,** as an independent model-run test found. A home begins where it is first read, so one that waited missed the writes of those seconds: 8 of 12, with 12,803 homes.
  Such homes now take no turn, as before, and began within 0.6 s (`backups/from-now-feed-of-many-homes-skips-writes`).
  That alone brought the first bug back, since `backup --follow` starts with such a feed. Its homes do wait: it takes the backup only once they have begun.
  Any other feed with `from_now` [is refused if its homes do not fit, and says nothing until they have begun](from-now-feed-speaks-before-it-begins.md).
- **Left:** a feed is not charged for homes that are added after it began.
- **Tests:** `TestOnlySomeHomesCatchUpAtOnceAndADeadCellHoldsUpNoOther`, and the case `backups/follow-of-many-homes-evicts-owners`. That now goes on watching until the follower is current.
