# A restart forgot that a disk had been exposed as old

- **Found by** an independent model-run test (`cases/media/restart-forgets-exposed-disk`).
- **Showed:** `admin vouch` refused an old disk, and accepted it after a restart of its node. A write was lost and its fence granted again.
- **Cause:** exposures were kept in memory, and the cell that had exposed the disk had caught up since. Nor did a disk that was behind one replica's mark count as exposed for the others.
- **Fix:** the node syncs its count of exposures before the replica that found one goes on. Each replica saves how many it has acted on, and whether it has had a vote since. A mark that disproves one replica counts as an exposure. So a crash can no longer undo the exposure of a machine that was restored with its memory either.
- **Why not each replica's identity alone:** the others hear of an exposure only at their next tick, and a crash could come first.
- **Cost:** one sync for each exposure. On a node that was ever exposed, a step back to 0.6.0 and forward again can count as a reboot.
- **Tests:** `TestAnExposureOutlastsARestartUntilTheReplicaHasVoted`, `TestExposuresAreSavedAsTheyAreCounted`.
