# New cells and homes went to disks that were short of room

- **Found by** the developers, by reading.
- **Showed:** in the steward's model, a new cell was founded on short disks beside roomy ones, and a new home went to a cell that refused growth.
- **Cause:** only repair [looked at room](repair-picks-full-disk.md).
- **Fix:** a new cell takes short disks only for the seats that no other site can fill. A new home goes to a short cell only if all are.
- **Cost:** a cell may begin with its voters, and its leader, farther from its region.
- **Test:** `TestANewCellKeepsOffShortDisks` and `TestANewHomeKeepsOffACellThatRefusesGrowth` in `internal/control/steward`.
