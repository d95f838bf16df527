# A recovery called a home lost that its survivor had

- **Found by** an independent model-run test (`cases/restore/recovery-drops-surviving-home`).
- **Showed:** a home moved away and back while one voter was down. With that voter as the survivor, the plan said that the home lost all its records, and closed it. `backup --salvage` left it out too.
- **Cause:** one ranking answered two questions. The highest epoch, even by hearsay, rightly says which cell a home belongs to. It was also taken to say which copy to save, so word of a copy beat a copy.
- **Fix:** word decides only where a home belongs (`holders.go`). If that cell shows no copy, a salvage takes the whole copy with the highest epoch, from whichever cell, and warns that later writes are lost.
  That also fills a home that an earlier recovery closed. A target that was merely offered a home again no longer hides it from its old cell's plan. A recovery keeps the frozen copy of a home that it closes.
- **Cost:** if a survivor has the last copy of a home that belongs to another cell without a majority, its recovery is refused until that cell is back or recovered. That cell might return, and serve the home too.
  If each has such a copy of the other's, neither is refused, and [the first salvage keeps it](cycle-of-lost-cells-drops-home.md).
- **Left:** a home that is closed while its last copy is frozen in a live cell is not filled by itself. `backup --salvage` and `restore --home` do that.
- **Test:** `TestARecoveryTakesTheNewestCopyThatSurvives`.
