# A home that was not created yet failed every list

Found by an independent model-run test, `cases/fleet/new-homes-wait-for-root`.

**Showed.** A new region started while the root was down. A list of everything failed, and said that a home was moving.

**Cause.** A home is in the maps before its cell creates it, which needs the root. The list waited for it.

**Fix.** A list of several homes takes a home as empty if its first cell has never had it, as a backup does. Other calls say that it may not be created yet.

**Cost.** The new homes still serve only once the root answers: a restore may have raised the floor of fences, and only the root knows.

**Test.** `TestAListOfSeveralHomesTakesAnUncreatedOneAsEmpty`.
