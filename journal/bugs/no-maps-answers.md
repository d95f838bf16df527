# A node without maps answered for an empty fleet

Found by an independent model-run test, `cases/fleet/no-maps-answers`.

**Showed.** Behind a firewall that passed only TCP, a new node gave empty lists with exit 0, called a drain done, and said that a site did not exist.

**Cause.** Calls that span the fleet walked the cached maps, and maps came only by datagram.

**Fix.** They take their scope [as a backup does](stale-backup.md), and are refused or flagged without it. Admin calls say "not found" only on a directory's word, and status reads the directories as it looks. Maps also [travel by TCP](new-site-never-gets-maps.md).

**Cost.** A read of the directories for each such call.

**Test.** `TestANodeWithoutMapsAnswersForNoFleet`, `TestANodeWithoutMapsRefusesAndThenFetchesThemOverTCP`.
