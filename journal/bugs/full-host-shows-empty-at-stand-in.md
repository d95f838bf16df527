# A full host showed as empty

- **Found by** an independent model-run test (`cases/placing/full-host-shows-empty-at-stand-in`).
- **Showed:** 8 or 9 of 147 answers gave a fully reserved host as free, unflagged, as it went to a stand-in and back.
- **Cause:** a node took a home that it had yet to read for one with no reservations. So it did past 128 homes. It also went by a part of over 100,000 records, and by a read of any age.
- **Fix:** a read counts for 3 s, plus as long as it took. Without one the host has no `NAME_left`, its batch says so, and queries that name such an attribute are flagged. The stored report is completed when a read ends, so a single report still gets its attributes.
- **Cost:** those queries are flagged for a moment when a site first follows a home, and for as long as the home cannot be read. Nodes of 0.6.0 [flag every query](old-members-drop-unknown-room.md).
- **Test:** `TestWhatIsLeftOfAHostIsGivenOnlyWhileItsHomeIsRead` and `TestAHostOfUnknownRoomFlagsOnlyQueriesForRoom`.
- **Rejected on paper:** marking the site partial, which would flag every query while one home is down.
