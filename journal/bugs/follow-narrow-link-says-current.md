# A followed backup said that it was current while it fell behind

Found by an independent model-run test, `cases/backups/follow-narrow-link-says-current`.

**Showed.** On a link that carried less than the fleet wrote, the last line stayed `behind=0` for 45 s, and the restore lost 17 s of acknowledged writes.

**Cause.** A home counted as current from the moment that it joined its cell's query, until some error said otherwise. Slowness is no error.

**Fix.** Being current is now a fact with a date, which each stage checks by its own clock.

- Twice a second the node reads each cell's revisions linearizably. A home is current if the feed has sent up to a revision whose read began under 2 s ago. The read asks for a prefix that no key has, so replicas of 0.6.0 answer it too.
- A status says when it was made, counted from the call's start, and how old its proof was. The Go, Python and Java libraries count from their own start of the call, so time in a link or a buffer only makes it older. At 3 s they yield a status of their own.
- `backup --follow` counts a status only after the sync that follows it, and has its own timer for a disk that hangs. Its marks carry the proof's time, which the restore names.

The case now loses 0.9 s, after the line has changed.

**Ideas that lost.** The age of the last page without `More` proves nothing, since the replica that gave it may be cut off. The 1% that leases allow between two clocks would use up the 3 s in five minutes of one call.
So a library forgives 1 ms a second, and calls again if statuses stay late. A backlog in the link that grows more slowly than that goes unseen until the node has to wait for it.

**Cost.** Each feed makes two more small reads a second of each cell, and sends twice as many statuses. Python and Java use a thread for each feed, and need a sidecar of 0.7.0. At round trips of a second or more a feed is never current. That first kept `feed --once` from ending, so a status also says whether the writes from before the start have been sent.

**Test.** `TestAHomeIsCurrentOnlyByARecentHeadThatHasBeenSent`, `TestAFeedSaysItIsBehindWhenItsStatusesStopOrComeLate`, `TestAFollowedBackupIsCurrentOnlyWhileItsSyncsAre`, `python/test_feed.py` and Java's `FeedTest`.
