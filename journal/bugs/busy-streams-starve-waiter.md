# Busy streams starved one that waited for memory

- **Found by** the developers, by reading.
- **Showed:** in a test of the meter, 14 of 40 like streams got no message through in 5 s, and the others over 700 each.
- **Cause:** a message without room looked again every 20 ms, but a stream with a backlog took back at once what it had just freed.
- **Fix:** the room that a request frees is first offered to the messages that wait, oldest first.
- **Cost:** a walk of the waiters, under the meter's lock, for each message of over 4 KiB. No room is held back, so small messages can still pass one that is larger than its share of what a flood leaves.
- **Test:** `TestAWaitingMessageGetsItsTurnAmongBusyStreams` in `internal/node/inflow`.
