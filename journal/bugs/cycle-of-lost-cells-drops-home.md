# Lost cells that waited for each other dropped a home

- **Found by** the developers, as what [an earlier fix](salvage-judged-by-floor.md) left (`cases/restore/cycle-of-lost-cells-drops-home`).
- **Showed:** two homes swapped cells while a common voter was down, and that voter was both cells' survivor. The first recovery warned, and dropped one home's last copy.
- **Cause:** a salvage had only the homes that could be served at once. That one could not, since its own cell might return.
- **Fix:** the salvage takes the copy, and a recovery holds back any home of which a cell without a majority may have a later one. The command serves the rest, says which cell it waits for, and ends when it is repeated after that cell's return or recovery.
- **Rejected:** serving the home at once, which gives it two owners if the other cell returns. Retiring both cells in one commit would need a salvage and a resumption for sets of cells.
- **Cost:** one more run of the command. Filling a home that a later recovery has dealt with takes a new floor, which uses up as much of a generation as a recovery.

## Found beside it, by reading

| Fault | Fix |
|---|---|
| A resumed recovery filled a home under its old floor, although a later one had closed the home above that | It takes a new floor |
| A cell that had been told to give up a closed home could never close it again, since all closed homes have one source. A recovery to it was refused for ever | From this release's format on, a later epoch closes it again. A recovery also surveys again after it has ended a move |
| A call that had read an earlier attempt could make a barred target take the home, one epoch on | A barred target needs a new attempt, which the root commits only once |
| A survivor's frozen copy was compared with salvages only if its target was retired. The earlier recovery then skipped the home, and called it filled | It is compared with all. The command names the homes that it leaves to a later salvage |
| A cell that returned with a frozen copy, later than the salvage's, was told to drop it | It serves that copy |
| `backup --salvage` gave up after 30 s if the word on one home named a live cell without it | It then takes the newest copy, or names the home as lost |

**Tests:** the case, `TestCellsThatWaitForEachOtherDropNoHome`, `TestWhenASalvageServesItsCopy`, `TestASalvageEndsAlthoughTheWordOnAHomeLeadsNowhere` and `TestAHomeWhoseClosingWasCalledOffIsClosedAgain`.
Of the table's faults only the first has been run on the real programs, and the fifth has no test.

**Since 0.6.0** [one rule](../retiring-cells.md) replaces this fix and its tables of tests.
