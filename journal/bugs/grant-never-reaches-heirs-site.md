# An heir kept a record whose grant could not reach its site

- **Found by** an independent model-run test (`cases/failover/grant-never-reaches-heirs-site`).
- **Showed:** the link of the heir's site dropped large packets, and the next owner waited 18 to 21 s.
- **Cause:** the node judged its way by small probes and by writes, and an heir that has not heard of its record makes none. Only when the subscription had clogged the leader's connection too did the way count as cut.
- **Fix:** once a cell's events have been owed for 1.8 s (0.6 s beside a long TTL), the node's pings ask for answers that fill a packet. The time until one comes, from any replica, counts like that of an unanswered write.
  This outlasts the heir's eviction, so the site's standbys do not take turns. The case takes 7.7 s.
- **Not chosen:** counting the wait for the events itself. A busy replica or a narrow link would then evict a healthy heir.
- **Cost:** a full packet a second for each cell while its events are late. On such a path those pings clog connections that small writes were still using.
- **Test:** `TestAnHeirIsReplacedOnlyIfNoLargeMessageReachesItsSite`, which failed without the fix, and the case.
