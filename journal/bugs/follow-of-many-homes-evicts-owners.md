# A followed backup of many homes evicts the owners at small nodes

- **Found by** an independent model-run test.
- **Status:** open, and not attempted. It is worse than in 0.6.0, which in one run refused the follower and lost no lease.
- **Shows:** three nodes of 256 MiB have 19,203 homes. `backup --follow` takes each to over 350 MiB, no write is saved for 40 s, and leases are lost, in 2 runs of 2. In a third, by the developers, the nodes grew as much but no lease was lost. With 6,403 homes, or with 2 GiB, no lease is lost.
- **Cause,** by reading: a feed is admitted at 4 KiB a home, but all its homes catch up at once, at about 15 KiB each. Any feed of every home should do the same.
- **Suggested fix:** let only some homes of each cell catch up at once, and charge for homes that a feed takes up later.
- **Test:** the case `backups/follow-of-many-homes-evicts-owners`, which is expected to fail.
