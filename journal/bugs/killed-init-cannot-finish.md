# An init that was killed could not be finished

Found by the developers, who stopped it at each sync.

**Showed.** The same command said that the folder held a cluster, and `--update` that it held none.

**Cause.** Nothing told a half-made folder from a fleet's.

**Fix.** A folder `unfinished/` says so until the founding maps are in place, and names the cluster that is being replaced. The same command goes on from there, and deletes nothing of a cluster's.

**Cost.** A few more syncs.

**Test.** `TestAnInitThatWasKilledFinishesWhenRepeated`.
