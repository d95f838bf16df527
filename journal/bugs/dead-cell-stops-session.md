# Releases for a dead cell held up a session's writes to a healthy one

- **Found by** an independent model-run test.
- **Showed:** after 6,000 releases for a cell without a majority, each put to another took over 13 s.
- **Cause:** releases and cancels of all cells filled the 4 MiB past which a stream is not read.
- **Fix:** past half of that they take room in their own cell's share, as writes do, and are refused if it has none. The library repeats them. [Handoffs and the library's own queue](dead-cell-stops-handoffs.md) followed.
- **Cost:** under overload, a release in a burst of over about 1,800 can wait behind writes to its cell.
- **Test:** `TestReleasesForASilentCellHoldUpNoOtherOnTheirStream` in `internal/node/gateway`.
