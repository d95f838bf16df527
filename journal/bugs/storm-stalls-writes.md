# A storm of creates held up a session's writes to other cells

- **Found by** a model-run study of density, with the case `density/storm-stalls-writes`.
- **Showed:** beside 5,000 creates in a far cell, through a node of 256 MB, writes to the near cell took 3 s and not 0.1.
- **Cause:** a create was charged 64 KiB for a value that it cannot fetch. The stream's one reader then waited for that cell's memory, with every other cell's operations behind it.
- **Fix:** a create is charged its size. Any operation that finds no memory waits in a line for its cell, at the price of its own bytes, and the reader goes on. The longest write then took 0.1 s.
  Charging creates alone would have left the same fault for acquires and gets, whose 64 KiB are real.
- **Left:** the lines have 1% of the node's memory, which is about 6,000 acquires of one identity at 256 MB. Past that the stream waits as before.
- **Tests:** the case, and `TestAcquiresThatWaitForOneCellHoldUpNoOther`.
