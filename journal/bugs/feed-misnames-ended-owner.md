# After a restart, a feed's snapshot named a dead owner "@"

- **Found by** the developers, by reading. No release had it.
- **Showed:** in a unit test, for a record whose owner had ended before a checkpoint, and that had not been passed on yet.
- **Cause:** a snapshot [names such an owner](feed-keeps-released-record-in-bundle.md), but a checkpoint had only its number.
- **Fix:** from format 7, it has the names too, for as long as those sessions have records. Without a name, the record shows as unowned, as in 0.6.0.
- **Cost:** a name and two numbers for each such session.
- **Test:** `TestASnapshotNamesAnEndedOwnerAfterARestart`.
