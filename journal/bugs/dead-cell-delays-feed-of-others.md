# A dead cell held up a large feed's other homes

- **Found by** an independent model-run test (`cases/history/dead-cell-delays-feed-of-others`).
- **Showed:** with 12,809 homes, regions 250 ms apart and one cell down, the other cells' changes came up to 83 s late. The status said that the feed was behind. 0.6.0 took 0.1 s.
- **Cause:** the client leaves a node that cannot read some homes, and each new call has all homes [catch up in turns](follow-of-many-homes-evicts-owners.md). The dead cell could take all 1,024 and keep them, which left each other cell 20.
- **Fix:** homes that their cell [has said it serves](closed-homes-starve-follower.md) have 1,024 turns that the others cannot take. The longest delay was 5.0 s in the first run.
- **Failed attempt:** that second queue with only 20 turns of its own still gave 26.6 s.
- **Cost:** until the first turns end, twice as many homes may catch up at once, or about 15 MiB more. The busiest node of `backups/follow-of-many-homes-evicts-owners` peaked at 198 MiB, in one run.
- **Left:** each change of node still delays such a feed by the seconds that its homes take to catch up, which 0.6.0 did not.
- **Tests:** `TestADeadCellLeavesAllTurnsToTheHomesThatAreServed`, which failed without the fix, and the case, which is a race.
