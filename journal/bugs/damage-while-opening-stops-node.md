# Damage that showed while a store opened stopped the node

- **Found by** CI, where the store's tests ended with `panic: the replica's files are corrupt: ... (file size is too small)`, from Pebble's `collectTableStats`.
- **Cause of the panic:** `TestAScrubFindsDamageThatNobodyHasRead` rewrote a table of an open store, which empties the file for a moment. Pebble reads every table's statistics in the background after it opens, and on a starved machine it came just then. With 40% of the processor withheld, the second run showed it. No other test of the store changes a table under an open store.
- **Wrong guess:** the test that cuts files. Pebble checks sizes before it starts any goroutine, so a cut never gets that far.
- **Fault in the product:** damage to a table went to `Failed` even while `Open` ran, from `Open`'s own reads or from Pebble's goroutines. The node set the files aside and stopped, with all its other replicas. Damage to the log was an error, after which only that replica started afresh.
- **Fix:** `Open` reads with calls that return errors, and keeps what damage Pebble reports until it returns. The test closes the store first.
- **Rejected:** to wait in `Open` for all statistics. That would put reads of every table before each start, and the scrub finds the rest soon after.
- **Left:** after a wrong checksum Pebble searches for the flipped bit, with a checksum of the whole block for each guess. For a value of 1 MiB that took 50 s on two shared cores, before the damage was reported. The test now flips the value's first byte.
- **Tests:** `TestDamageThatOpenReadsIsItsError` and `TestDamageThatPebbleFindsDuringOpenIsItsError`. Both panic on the old code.
