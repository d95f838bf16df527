# A home that was not created yet failed every list

Found by an independent model-run test, `cases/fleet/new-homes-wait-for-root`.

**Showed.** A new region started while the root was down. A list of everything failed, and said that a home was moving.

**Cause.** A home is in the maps before its cell creates it, which needs the root. The list waited for it.

**Fix.** A list of several homes takes a home as empty if its first cell has never had it, as a backup does. Other calls say that it may not be created yet.

**Cost.** The new homes still serve only once the root answers: a restore may have raised the floor of fences, and only the root knows.
We looked at taking the floor from the cached map that lists the home. That is unsafe: a restore does not wait for a home that has no cell yet, so a region with an old map would create it below the floor.
Making the restore wait instead brings back [a lost region blocking it](lost-region-quorum-blocks-restore.md). So creating a home needs the root, as the change that asked for it did.

**Test.** `TestAListOfSeveralHomesTakesAnUncreatedOneAsEmpty`.
