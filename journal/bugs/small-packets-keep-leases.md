# Where large packets were lost, each lucky answer bought an owner a whole permit

- **Found by** CI, in which `cases/failover/small-packets-keep-leases` failed once and left no log.
- **Showed:** a region loses every packet of over 300 bytes that comes to it. Its owners kept records for up to 23.4 s without a saved write.
  On four cores the case failed 0 of 12 runs with six at a time, and 9 of 34 with twelve.
- **Wrong guesses:** the patience of pressed nodes, and a bursting cell's 3 s. Neither was in any trace. Nor was it the set-up, which recovered within 6 s.
- **Cause:** touches leave such a region freely. A new connection passes a few small answers, and jams at the first large one. The node knew that its way was narrow,
  but judged it as a sound way, on which any answer earns a permit. Traces of every touch showed three gains of time:

  | After the last write | What bought time | Until |
  |---|---|---|
  | 7.0 s | One answer to a touch, before the next jam | 19.0 s |
  | 9.9 s | A visit to the former node, which gave a guest its TTL of 10 s and 1 s more | 20.2 s |
  | 11.7 s | A third move, and so a third trial | 16.0 s |

  It showed most when leadership had followed the writers into the region, which a slow machine gives more time to happen.
- **Fix:** a narrow way is a [lossy one](../lossy-ways.md). Only work earns time there, and the client takes what is left to any other node.
  A prompt answer is no sign that such a way has mended.
- **That left** 1 of 11 runs at 23.7 s, each now with three inward rounds. A starved leader in the region took 9.9 s to replace, and the owner was then spared as after any outage of its cell.
  On a narrow way only an outage of a permit's length now spares. The verdict also stands for 10 s, since a lane forgets it when it changes its sponsor.
- **After:** 22 of 22 such runs passed, eleven at a time, with at most 14.6 s. Of 300 simulated owners, 265 took over 14.5 s before, and many kept their records for good. Now the slowest takes 14.0 s.
- **Price:** on a narrow way, an outage of the cell of 8 to 12 s can evict an owner whose small writes pass. Before, that took 10 to 11 s and a long TTL.
- **Left:** a starved leader waits 4 s longer for its connections, and its successor serves for 4 s before it ends anyone. That is the 14.1 s of the slowest runs.
- **Tests:** `TestAnOwnerWhoseWayJamsGoesInTime`, which failed before, and `TestAnOwnerThatWorksOnANarrowWayOutlivesMovesAndOutages`.
