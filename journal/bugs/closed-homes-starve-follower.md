# Thousands of closed homes kept a follower from an open one

- **Found by** an independent model-run test (`cases/backups/closed-homes-starve-follower`).
- **Showed:** beside 12,802 closed homes, `backup --follow` saved none of the open home's writes for 25 s at a time. Its status said that it was behind.
- **Cause:** since [homes catch up in turns](follow-of-many-homes-evicts-owners.md), each closed one held its turn for 5.5 s, and its cell's open homes waited behind it.
  The client leaves a node that cannot read some homes, and each new call queued them all again.
- **Fix:** while homes wait for a cell, the feed asks it twice a second which of them it serves. Those pass to a second queue, which goes first and has [turns of its own](dead-cell-delays-feed-of-others.md).
  The longest pause was 3.6 s in one run, at the follower's start.
- **Not chosen:** putting first the homes that have a position. A home that has just opened has none, and one that was closed later has one.
- **Cost:** that read, which names every waiting home, and more homes at once. Feeds of up to 1,024 homes never wait, and run as before.
- **Left:** a home that has moved without the node's knowledge is not served by the cell that it waits for, so it keeps its place among the closed ones.
- **Tests:** `TestClosedHomesHoldUpNoOpenOneOfTheirCell`, which failed without the fix, and the case.
  That test once crashed the race detector's runtime. By reading, a fake clock's timers share one of its contexts, so the feed's fake-clock tests now use one thread. They then passed 48 times of 48.
