# A drained site inherited records

Found by an independent model-run test, `cases/fleet/drained-site-inherits`.

**Showed.** A standby restarted at a drained site, and was given a dead owner's record.

**Cause.** A drain marked only the attachments that existed.

**Fix.** Each cell's leader [keeps up the drain](admin-does-not-carry-on.md) of a site for as long as the maps have it off duty.

**Cost.** While any site was off duty, each leader listed its controllers every 2 s, until [cells saved the sites](drained-controller-fails-back.md).

**Test.** `TestTheClusterCarriesOutADrainAndARetirement`.
