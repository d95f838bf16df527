# A dense cell on small nodes took 31 s to fail over

- **Found by** a model-run study of density, with the case `density/dense-cell-fails-over-late`.
- **Showed:** 133,334 records of 1 KiB on nodes of 280 MB had a write gap of 31 to 33 s, and over 100,000 first writes failed. The cores were a quarter busy.
- **Cause:** each heir's node could send 8 MiB of first writes with no credit. Together that was more than a voter could hold, so the leader refused frames and the followers dropped copies.
  The copies of refused frames then filled the followers' stores, and each later append waited half a second for a copy that had been dropped.
- **Fix:** first writes have credit that fits the voters. A follower that is full all the same drops its oldest copies, and asks at once for one that it knows to be lost. [Windows that fit the voters](../windows.md) has the figures.
  It later took 16.3 s on a busy host, [for four other causes](../a-dense-burst-on-small-nodes.md).
- **Tests:** the case, `TestFirstWritesKeepToTheCreditThatTheirPagesName`, `TestCreditFitsTheVotersThatACommitNeeds` and `TestAFullFollowerDropsItsOldestCopiesAndAsksForThemAtOnce`.
