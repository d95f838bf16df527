# A feed's copy kept a released record in its bundle

Found by an independent model-run test, `cases/feeds/feed-keeps-released-record-in-bundle`.

**Showed.** After a release the home had no label, but the feed's copy and a restore had one. Puts, and all of a watch's changes, named no pool or bundle.

**Cause.** An event took the labels as they were in the middle of an operation. Cancels, declines, revokes and kept leases also change them with no event at all.

**Fix.** One rule replaces care at each place. A followed home's labels are noted before an operation touches them, and compared after it. If it made a change of owner, that event gets the final labels.
Otherwise the record is marked, and a feed that has reached the home's last event is given the marked records, apart from its changes. The mark is saved, and moves with the home. Every event now names its pool and bundle.

A read shows a dead session's record as unowned before any event does. A feed's snapshot now names that owner, and so agrees with its history. Lists and gets still show that nobody holds it.

**An idea that lost.** One more `owner` event would have been simpler. But watchers, and our own checkers, count on revisions without gaps, of which each is a write, a grant or the end of a lease.
We then sent the marked records as changes that repeated a revision, and an independent checker of feeds failed on that. So a consumer that was written for 0.6.0 still misses these rare changes of labels.

**Cost.** An event takes 32 more bytes of memory, and a record 8. A mark uses up one fence as its number, and needs the format of 0.7.0.

**Test.** `TestAFeedKnowsAllThatABackupWould`, `TestAChangeOfLabelsAloneReachesFeedsThroughMovesAndTakesNoRevision`, `TestEveryEventNamesItsRecordsBundleAndPoolInTheFormerFormatToo`, `TestOnlyABackupGetsARelabellingAsAChange`.
