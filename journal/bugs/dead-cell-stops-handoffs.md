# Handoffs and releases for a dead cell held up those for healthy ones

- **Found by** the developers, while fixing [the same for releases at the node](dead-cell-stops-session.md).
- **Showed:** in tests, a read waited behind 6,000 handoffs for a silent cell, and in the library a release took 13.1 s behind 9,000 for another home.
- **Cause:** the node charged handoffs to no cell, so they filled the allowance past which a stream is not read. The library had one lane for the releases, handoffs and cancels of all homes.
- **Fix:** the node treats a handoff as a release. The library has such a lane for each home.
- **Cost:** in a burst of over about 200, a handoff can wait behind writes to its cell, and is refused if that saves nothing for 3 s.
- **Test:** `TestReleasesForASilentCellHoldUpNoOtherOnTheirStream` in `internal/node/gateway`, and `TestReleasesForASilentHomeHoldUpNoOthers` in `client`.
