# A dead cell's last report of a drain kept a standby from inheriting

- **Found by** the developers, by reading.
- **Showed:** in a test of the surveyor, a session whose drain had been undone got no room for a bundle that waited in a healthy cell.
- **Cause:** a surveyor leaves a session's plan alone while any cell reports it as draining, and keeps a cell's last report for ever. A survivor without a majority even goes on giving it.
- **Fix:** such a report counts only for 6 s after the cell last answered with a leader.
- **Cost:** a session that is drained only in dead cells is planned for like any other.
- **Test:** `TestADeadCellsLastWordOfADrainKeepsNobodyOutOfThePlans` in `internal/node/gateway`.
