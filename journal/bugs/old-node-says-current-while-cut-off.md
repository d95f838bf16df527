# A feed at a cut-off node of 0.6.0 said for 7 s that it was current

- **Found by** an independent model-run test, in Python's HTTP client. The developers wrote `cases/feeds/old-node-says-current-while-cut-off`, which showed it in Go too.
- **Showed:** `behind=0` stood for 6 to 7 s after a write that the feed could not get.
- **Cause:** such a node dates no status, and says that it is current until a read of its own fails. The libraries took the arrival of a status for its date.
- **Fix:** for each undated status the library reads the feed's homes linearizably through that node. The status counts as of the start of the last such check that has passed. The case takes 2 to 3 s.
- **An idea that lost:** to believe no such status. A consumer that waits for `behind=0` would stop until its node is upgraded.
- **Cost:** up to 16 small reads a second for each feed at such a node.
- **Left:** of more than 16 homes a check takes 16 at random, so a cut from only a few of their cells may still take the node's 7 s to show. A check proves that the node is in touch, and not that it keeps up.
- **Tests:** `TestAnUndatedStatusCountsOnlyWhileItsNodeCanReadTheHomes`, its namesake in `python/test_feed.py`, and the case.
