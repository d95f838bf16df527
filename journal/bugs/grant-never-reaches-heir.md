# An heir that never heard of its grant kept the record

- **Found by** an independent model-run test (`cases/failover/grant-never-reaches-heir`).
- **Showed:** on a path that drops large packets, a waiter or standby owned a record of 4 KB for as long as it was watched, and status said healthy.
- **Cause:** its renewals passed, and both libraries [looked for a stall](owner-cannot-write-to-its-node.md) only while a request waited.
- **Fix:** each confirmation says how far the node has sent the events. The Go client probes its connection when they do not arrive, as it does for a write.
  Python says that it is stalled from when its events' heartbeats stop, while its renewals are answered, until the next one.
- **First attempt:** the Go client went by the confirmation's barrier. That covers only revocations, and the case still failed.
- **A bug of the fix,** from an independent model-run test (`python-deaf-after-short-pause`): with a TTL of 8 s no renewal fails in a node's pause of 6 s, so Python called itself stalled and lost 8 of 8 leases. A second without an answer now counts as a failed renewal.
- **A gap in it** (`reset-hides-stalled-heir`): each new link started the Go client's 3.4 s again, so connections that are reset never showed a stall. Three links in a row that end before the events have come now do (`TestASessionWhoseLinksKeepBreakingBeforeItsGrantSaysSo`, which failed before).
- **Three more gaps,** from the same test: [standbys that take turns](cut-standbys-take-turns.md), [the site's own link](grant-never-reaches-heirs-site.md) and [Python's acquires](python-acquire-answer-never-arrives.md).
- **Cost:** a probe a second from each session that no cell confirms. Such an heir delays the record's next owner by up to 8 s. Libraries of 0.4.0 still keep it.
- **Tests:** `TestASessionWhoseGrantDoesNotReachItSaysSo` and `test_an_heir_whose_grant_does_not_arrive_is_replaced`, which failed without the fix, and the case.
