# A foreign disk of 0.3.0 was judged by its own list of voters

Found by an independent model-run test of [the fix for a foreign follower](lagging-foreign-030-disk-follows.md). Each form took one foreign disk, and lost saved writes.

| Case in `cases/restore/` | How it showed | Cause |
|---|---|---|
| `lone-foreign-030-disk-leads`, `lone-foreign-030-disk-dismisses-voters` | The disk of a one-site cluster led, answered, and made true voters delete their replicas | One of one is a majority. Probation also held back only messages, and a sole voter needs none |
| `foreign-030-disk-counts-bystanders` | The disk won with the pledges of two true voters and two sites that had never been voters | Its heartbeats started empty replicas there, which passed for the group's faulty minority |

**Fix.** A group counts as no smaller than this cluster's own maps say, than three in a fleet of three sites, or than the number of disks that name the site. A replica that is not admitted does not stand, even alone.
An empty replica says who has called it, and counts only if every disk with state has.

**Cost.** A group of 0.3.0 that had fewer voters than at its founding may need a vouch, if it lost its marks in the upgrade.

**Beside it.** A [postscript](damage-passes-for-torn-end.md) that finds the disk full is now tried again.

**Tests.** The cases, and `TestAForeignLogIsNotJudgedByItsOwnVoters`.
