# A node with no data folder exited on a full disk

- **Found by** the developers.
- **Showed:** the node ended with "mkdir ...: no space left on device", where the manual says that it waits.
- **Cause:** the start waited for room for its stamp, but made the folder before that.
- **Fix:** both steps wait in the same way. `kestrel format` still fails at once, as a command should.
- **Cost:** none.
- **Test:** `TestAStartWaitsForRoomToMakeItsDataFolder` in `internal/disk/store`.
