# A record that is handed to an old client can change pools

- **Found by** the developers, by reading. It was not shown on processes.
- **Shows:** a record is handed to a `hold` or library of 0.5.0 or earlier that is in another pool and has no use for it. If that session ends before it has given the record back, the record stays in its pool.
- **Cause:** today's clients [say beforehand that they decline](../facts-in-the-cell.md#a-record-that-changes-pools). The old ones say so only in the release.
- **Fixed in part** for every client: a grant [that never reached its controller](dead-waiter-strands-record.md) changes nothing. What is left is the time from its delivery to the release.
- **A failed attempt:** the cell declined for every session, wherever a pushed record had not been written. That ended the fault, and broke `TestAGrantThatWasHeardOfOrUsedIsFinal`:
  a controller that wants a record, and has not written it, lost it to the giver's pool at its death. Until the release the two send the same, so the cell cannot serve both.
- **Test:** `TestARecordThatAnOldClientHasYetToDeclineStillChangesPools`.
