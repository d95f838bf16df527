# A drain or a retirement stopped with its command

Found by an independent model-run test, `cases/fleet/admin-does-not-carry-on`.

**Showed.** After `--wait` ran out, a drained site's controller kept its record, and a site to be retired stayed active.

**Cause.** The command line made the steps one after another, and the cluster knew only of those made so far.

**Fix.** The site's duty is committed first. Each cell's leader drains the controllers of sites that are off duty, and a region forgets a retiring site only when every cell says that they hold nothing.

**Cost.** Records now move at the same time as replicas. A site is not forgotten while a cell is down.

**Test.** `TestTheClusterCarriesOutADrainAndARetirement`.
