# An undone drain blocked a failover

Found by an independent model-run test, `cases/fleet/undone-drain-blocks-failover`.

**Showed.** After `DrainSite`, a change of leader and its undoing, the standby of the site stayed drained, and a dead owner had no heir.

**Cause.** [An earlier fix](drained-site-inherits.md) had the leader drain the controllers of such a site, and remember that only in memory.

**Fix.** The session saves that it drains only because its site is off duty. Every leader ends those drains for sites in service, and no others. A moving home does not carry them, since its next leader makes its own.

**Cost.** Each leader reads the statistics of its own cell every 2 s.

**Test.** `TestASiteBackOnDutyEndsOnlyItsOwnDrains`, `TestAMoveTellsADrainByNameFromASiteOffDuty`.
