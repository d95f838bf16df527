# Damage in the last log segment passed for a torn end

- **Found by** the developers, reading the log's code, and by an independent model-run test (`cases/restore/damaged-log-passes-vouch`), which lost writes and repeated a fence through it.
- **Showed:** with one bit flipped in the newest segment, the store opened without the entries from there on, and said nothing. A mark caught that. After a reboot the disk counted as
  one that remembers, and an operator could vouch for it.
- **Cause:** a bad record ended its segment, and only the next segment showed the gap.
- **Fix:** each record says how many writes were synced before its append began. A start searches the bytes beyond the log's end, and the replica is corrupt if a record there says more than was found.
  Any whole record would not do, since a power cut can leave the later records of one append. Nor may a stored value count, so the record must bear the seal. Each run's seal is now near the last, in case a segment's first record is the damaged one.
- **The last append** had no later one to speak for it, for as long as its log was idle (`cases/restore/damaged-log-end-passes-vouch`). A log that has rested for a second, or is closed, now gets a *postscript*: a record with
  the count alone, in a block of its own behind the end. To sync one before every answer would close the rest, and double the time of each write.
- **Cost:** 9 bytes a record, one more reading of the last segment at a start, and one write of 4 KiB each time a log comes to rest.
- **What cannot be told:** damage that leaves no later append or postscript whole looks exactly like a power cut during the first damaged one. Segments of 0.4.0 and earlier have no counts. Such a disk is an old one: its mark shows that, or else it is among the minority that the promises allow for.
- **Test:** `TestDamageBeforeTheLastAppendIsNoTornEnd`, `TestDamageToTheLastAppendOfALogAtRestIsNoTornEnd`. `TestAHoleInTheLastAppendIsATornEnd` and `TestAValueCannotPassForALaterAppend` guard against false alarms.
