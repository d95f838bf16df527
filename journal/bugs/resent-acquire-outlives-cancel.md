# An acquire that was sent through two nodes outlived its cancel

- **Found by** the developers, by reading.
- **Showed:** an acquire is held up in one node, and is sent again through a second, where it is granted and then cancelled. The first copy then made the caller the owner. The API forbids the repeat, and no library makes it, but a proxy may.
- **Cause:** a cancel that finds its acquire's receipt left no mark. The other copy has another operation ID, and so found neither.
- **Fix:** the session's attachment remembers its last 256 such cancels *(format 7)*.
- **Not chosen:** a mark for every cancel. Marks outlast their session, so a later one with the same token could not use those IDs.
- **Left:** a copy that arrives after the attachment has ended, or the home has moved. The rule not to repeat an acquire therefore stands.
- **Cost:** up to 2 KiB for a session in a cell.
- **Test:** `TestACancelStopsTheCopyOfItsAcquireThatAnotherNodeStillHas`.
