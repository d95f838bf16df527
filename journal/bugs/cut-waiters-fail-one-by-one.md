# Heirs that no grant could reach found that out one after another

- **Found by** an independent model-run test (`cases/failover/cut-waiters-fail-one-by-one`).
- **Showed:** three waiters behind a path that drops large packets each had the record for about 7 s. The healthy fourth got it after 23 s.
- **Cause:** only a grant put an heir's path to the test, and a record has one grant at a time.
- **Fix:** once an owner has said for 0.6 s that it is cut off, the leader has the cell send a padded page to its records' waiters and to their pool's standbys. The page is as large as the grants, up to 2 KiB, and none is sent below 512 bytes.
  Nodes and both libraries already take events that do not arrive for a cut, so all such heirs now fail together. The case took 13.6 s.
  Three standbys at sites whose own links drop large packets (`cut-sites-fail-one-by-one`) took 24.4 s before, and 15.7 s with that. A node now asks about late events after 0.6 s, not 1.8 s, and three runs took 13.6 to 14.7 s.
- **First attempt:** it checked at once, and a simulator's scenario failed. A healthy owner's first renewals are unproven too, so each new one had its heirs checked.
- **Not chosen:** probing all waiters and standbys all the time, on connections of their own. That doubles a node's connections to leaders, for a rare fault.
  Nor checking at every failover, which would evict such controllers even when the first heir is healthy and no path is in doubt.
- **Cost:** a log entry and a page for each possible heir when an owner is cut off, at most once a second. A new field in the log, and one in the API. More full pings while events are late.
  A waiter or standby that the page does not reach counts as cut off even if it would not have been chosen, and so loses its place and any records whose small writes still passed. Standbys at the cut owner's site are spared, since they come last.
  A starved cell checks nobody, and libraries of 0.4.0 notice nothing.
- **Tests:** the case, which failed before; `TestAWaiterIsSentALargePageOnceItsOwnerIsCutOff` in `internal/node/gateway`, which fails without the check; and `TestOnlyThoseWhoCouldFollowACutOwnerAreSentAPageAsLargeAsItsGrants` in `internal/core/lease`.
- **On a pressed node** the case failed 6 of 9 runs, with 15.4 to 20 s. A failover and one wait make a node pressed, and its grace of 1.6 s or more put off each heir's probe.
  A grace now excuses no event that the node says it has sent, unless the connection has passed something since (`TestAGraceHidesNoGrantThatWasSentAndDoesNotArrive`, which failed before).
  The dead owner's own patience still counts, so the margin is about 1 s on an idle machine, and less on a full one.
- **A pressed node did not find its links narrow,** which failed `cut-sites-fail-one-by-one` (over 45 s), `cut-standby-starts-anew-at-neighbour` (16.5 s) and `checked-site-loses-own-leases` in one crowded run.
  Its sessions renew every 0.4 s, so the silence after a lost padded datagram passed for a link that flaps, and a lossy lane is never narrow. Only unpadded datagrams now show flapping
  (`TestANarrowWayIsFoundAndStaysSoWhenRenewalsAreFew`, which failed before).
