# Realms have cells of their own

## The problem

A key space that was made in one region of five lay on disks in three, and in a fourth after 35 s of an outage. A carrier's only remedy was a cluster for each jurisdiction.

## The options

They were compared on paper. Only the last was built.

| Design | For | Against |
|---|---|---|
| Every cell of a realm's regions stays inside | No new kind of cell | A label in the topology would weaken every site's home there, before anyone said `--force`. Heirs abroad would be lost to those too |
| A cell is confined once it has a realm's home | No more cells | Its voters must first move in, and the same harm follows later. Heirs need a test for each key |
| **A realm's homes get cells of their own** | No disk outside has ever held one of those cells. "Outside" is one test for each session | One more cell in each of the realm's regions. A region has two kinds of cells to count and even out |

## How it is built

- **The planner** has one hook. `Planner.For` cuts the fleet down to the realm, so ranks, successors, spreads and the number of voters need no rule of their own. A test of `usable` alone would not do: a realm of two regions could never fill a cell while the limit of two voters in a region came from the whole fleet.
- **The maps** keep a cell's and a home's realm whatever a later change says, since many places rebuild those entries. The steward also drops any change that names a new voter outside.
- **The cell** learns its realm in its first command. Nodes stamp each session with the realm of both the controller and themselves, and the test joins that of the certificate's prefixes, which every unasked grant already passed.
- **An acquire from outside is granted,** like a read. To refuse one and allow the other would protect nothing, and certificates govern both.
- **A recovery has a target for each realm.** Cells of both kinds share sites, and so are lost together, and they must be recovered in one command.

## Wrong guesses

- We let a realm of two sites have cells of one voter. Such a cell never led: in a cluster of three sites or more, a node takes an only voter's disk for an image from before a growth. That guard stays, and a realm needs three sites.
- We expected a recovery always to find another cell of the realm. With three regions of two sites, all its cells have the same voters and end together. The recovery now has a region found a new one.
- A backup of one realm looked like any other to `revert`, which would have taken the other homes for new ones and deleted their records. It now leaves them alone.
- An alias may lie in any home, and its pointer has the record's key. That would have put a realm's keys on disks outside, so such an alias is refused.

## Tests

Each searches every file of every node's data folder for a mark in the keys and values, and wants to find it inside.

| Fault | Test |
|---|---|
| A lost region, failover to heirs, no heir left inside | `TestVirtualRealmKeepsItsRecordsThroughALostRegion` |
| Repair, rebalance, drains | `TestVirtualRealmIsRepairedAndDrainedWithin` |
| Moves, a split under load | `TestVirtualRealmSplitsAndMovesWithin` |
| A forced realm | `TestVirtualSmallRealmStopsBeforeItBorrows` |
| A retired region | `TestVirtualRetiredRegionLeavesItsRealmsCellsInside` |
| Backup, following, restore | `TestBackupsAndRestoresKeepHomesInTheirRealm` |
| The recovery of all a realm's cells, with others | `TestARecoveryKeepsHomesInTheirRealm` |

On ten real processes, with three regions of five in the realm, `add-space` took 9 s. The values lay on the realm's six disks, and on no other after one of its regions had been dark for 35 s. Its records had gone to heirs inside.

## Not done

Proxies are not chosen by realm, so values can pass through an outside node's memory while a link is broken. To forbid that would turn some broken links into failovers.
