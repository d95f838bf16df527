# A cluster's number of voters never changes

## The problem

A membership that has ended comes back if all its voters forget that it ended. Behind a cut, its disks and messages equal those of a true cluster after a power cut.
So a cluster was as weak as its smallest membership ever. After growth from one voter to five, one old disk gave two owners, and with one empty disk it overwrote
three healthy voters. After growth from three, two faulty disks did. Four patches had each closed one path and bred a sibling:
[asking around for 5 s](bugs/old-disk-of-first-site-serves-alone.md), [spotting forks](bugs/old-disk-overwrites-current-voters.md), stopping outgrown replicas, and a parent that passed over them.

## Options

| Option | Verdict |
|---|---|
| A mark of the first change in the saved membership | Stops the overwrite, but not the second owner behind the cut |
| A floor of three voters | `three-voters-revive-after-growth` still fails: two faulty disks of five revive the three |
| Grow, and tell the operator to destroy old images | A warning, and no fix |
| **Fix the size at `init`, and change it by restore** | Chosen. Every membership then ends on a full quorum of disks, so reviving one takes a majority of faulty disks |

The price is an outage to go from three voters to five. `cases/restore/voters-change-by-restore` goes from one to five and on to three.

Nothing new is saved. A group's size is the length of its desired voters, which the planner now keeps, and a new group takes the root's. We first thought of taking the
largest in the maps, to finish a growth that an upgrade had interrupted, but that would undo an interrupted shrinking. The changelog asks to finish either first.

Three things followed that we had not foreseen:

- **Five voters may no longer fit three regions.** Regions of 5, 1 and 1 sites used to shrink to three voters. Now the first takes three seats, status names it as critical, and a retirement that leads there needs `--force`.
  We had let `apply` lead there too, until an independent model-run test showed that this breaks promise 3 (`fleet/small-regions-leave-one-a-majority`). It now refuses.
- **A new region's quorum was founded on as many sites as answered.** With a fixed size, `retiring-region-blocks-new-region` failed, since only four did. The region's own sites now take the seats that are left.
- **An only voter could move,** in a cluster of two sites, and the old disk of the site that it left is a whole group again. We had deleted the fork detection that limited the harm. So an only voter now stays where it is, and `init` refuses two sites.
  `kestrel dev` still makes them: on one machine nobody takes them for redundancy.

## Clusters that have already grown

Their old images exist, and only something outside the disk can expose one. A membership whose quorum is smaller than the cluster's holds no recovery election, and without a mark that is its only way to lead.

| Where the cluster's size comes from | Verdict |
|---|---|
| The maps, or the disk | They go back with the image |
| The size that the topology file would be founded with | A cluster of three voters that has gained sites would then never recover from a power cut |
| `init --update` works it out and writes it | It sees files, not the cluster. A wrong guess is the same outage |
| **`voters` in `node.yaml`, and by default 3 if the file has three sites** | Chosen. The default covers growth from one voter with no step. Growth from three needs the line, and nodes warn until it is there |

Our first version forgot that the inquiry had also fetched maps. The old disk no longer led, but 15 searches lacked hosts with no flag, since its maps listed one site. Maps with too few voters now give way to the topology file.

We also took the default to be true of every cluster. An independent model-run test found one of a single voter, whose two added sites had never started, and which its first reboot stopped (`fleet/awaited-sites-bar-only-voter`).
Its disk equals an image from just before a growth, until it leads on its mark under 0.6.0. That is now noted in its stamp, and lifts the bar. One that is upgraded by a reboot still needs `voters: 1`.

**Left:** a whole machine from before the growth brings its old files too, and only revoking its certificate stops it. In a cluster of two sites whose voter moved under an earlier
release, the image of the former voter still serves alone. It no longer even asks the other site first.
Release 0.7.0 [stops the first](bugs/machine-from-before-growth-serves.md) once it is reached, and [has the second wait](bugs/former-only-voter-serves-alone.md).

## Tests that changed

The changes are model-made, and want a second reader. "Under 0.5.0" means that the case builds that release, grows the cluster with it, upgrades, and then does all that it did before.

| Case | Change | What it still checks |
|---|---|---|
| `fleet/`: `cut-old-disk-of-first-site-serves-alone`, `old-disk-of-first-site-serves-alone`, `old-disk-returns-at-once`, `new-disk-at-first-site-hides-hosts`, `new-disk-with-old-topology-hides-hosts`, `formatted-first-site-founds-again`, `formatted-site-with-old-topology-founds-again`, `blank-witnesses-found-again` | Grows under 0.5.0, with no upgrade step | The same faults and verdict |
| `fleet/old-disk-and-empty-disk-overwrite-three` | Grows under 0.5.0, with `voters: 5`. Serving alone was part of its set-up | Serving alone now fails it too |
| `fleet/old-disks-maps-replace-current` | Grows under 0.5.0. `add-space` at the old disk may fail | Likewise |
| `fleet/old-disk-overwrites-current-voters` | Grows under 0.5.0. Three rounds, not eight, which took 387 s | The race needed the old disk to lead, which now fails it in the first round |
| `fleet/old-disk-displaces-only-voter`, `fleet/only-voter-waits-out-dead-owner` | Two sites come from 0.5.0, as does the drain | The same |
| `fleet/rebuilt-first-region-splits-cluster` | Waits for three voters with one in the first region, not five with two | The same |
| `fleet/restart-before-apply-serves` | Begins with three sites, which all restart, and ends with the voters spread, not grown | The same waits and limits |
| `failover/second-death-lets-new-voters-restart-ttl` | Swaps one of three voters while another is down, where it shrank five to three | A second death during a change of voters, and the 15 s. With the fix taken out it fails in 19.2 and 19.8 s, as the old one did. Our first version retired the leader, and passed even then |
| `fleet/three-voters-revive-after-growth`, `three-voters-revive-after-upgrade`, `restore/voters-change-by-restore` | New. The first is unchanged from its report, and the second is the same after growth under 0.5.0 | |

| Go test | Change |
|---|---|
| `TestAnOnlyVoterIsOutgrownBy…`, `TestALaterMembershipOfItsOwnHides…`, `TestNoLeaderIsFollowedThatWasAlone…`, `TestAnOnlyVoterFromBeforeTheMapsVoters…` | Deleted with their code. `TestADiskWithFewerVotersThanItsClusterNeverLeads` and the cases above take their place |
| `TestTheOnlyFounderOfAGrownClusterIsNotAloneOnANewDisk`, `…OnAnOldDisk` | Deleted, since no cluster grows from one site. The cases above have their scenes |
| `TestANodeWithoutMapsAnswersForNoFleet`, `TestABackupNamesAHomeThatARestoreHasYetToPlace`, the test of `provision`'s syncs | Begin with three sites |
| `TestRestoreKeepsTheAuthority`, `TestOnlyAWholeBackupOpens…`, `TestNoHomeOpensWhileARestoreWaits…` | Three sites, since `init` refuses two |
| `TestBadRequestsChangeNothing`, `TestALostRegionIsRepairedAndRetired` | Expect the refusal that `--force` cannot lift. `TestOnlyForceGivesARegionMostOfTheVoters` has the ones that it can |

No drill or audit run changes a quorum's size. Two Go tests still start two sites through the launcher, and the simulator still resizes groups, as old logs do.
