# A followed backup lacked new homes and said that it was current

Found by an independent model-run test, `cases/backups/follow-misses-new-homes`.

**Showed.** At a node of a retired region, a home that had been written 8 s before was missing from the restore.

**Cause.** A feed found new homes only in its node's cached map, whatever its age.

**Fix.** A feed that takes up new homes reads the root twice a second, and is behind if its list is over 2 s old. A backup needs no parent, so after 1 s without the root it also asks the cells, as a list across homes does.

**An idea that lost.** Trusting the old map while the root is down would trust it just when this node alone cannot reach the root.

**Cost.** Two small reads of the root a second for each such feed, and while the root is down, as many rounds of all cells' voters.

**Test.** `TestAHomeIsCurrentOnlyByARecentHeadThatHasBeenSent`, and `cases/wide/feed-stays-current-without-root`.
