# The root lists every cell before its first home

## The problem

[A recovery hears from every other cell](retiring-cells.md), but a region founds cells without the root. At first, most of the root's voters saved a new cell's map, and a recovery asked most of them.
That is no commit. A voter that joins later, or gets a new disk, catches up on the log and not on the saved maps.

`unmapped_test.go` shows it on real processes. A home moves to a new cell. The old cell and its region's quorum are lost, and every site gets back its maps from before, which stands for new voters that gossip has not reached.
The plan then said that the home "loses ALL its records", both while the new cell served it and while that was silent (one run each). Going on would have closed it in a third cell, for `open-home` to serve a second time.

## The rule

1. The root's log lists a cell before its first home. A cluster's first cells are listed in its first map. None is ever removed.
2. A recovery reads the list **after** the cells have answered, and asks again if it has grown.
3. A cluster of an earlier release lists its cells once the root's leader, or a recovery, has read every region. If one has no quorum, a recovery asks every site for its replicas instead.
   Until either has worked, there is no recovery.

**The first design was wrong:** the commit that retires the cells was to return the list. A cell that is listed just after it can take the home from a live cell that has not been asked yet.
That one then truly answers that it does not serve the home. Spin finds this (variant 5). The stub that the move leaves would probably have named the new cell, but that is inference again.

## Options

| Question | Option | Verdict |
|---|---|---|
| What the root keeps | The cell's number | Chosen. 1,804 bytes for 600 cells, in a first map of 48,443 bytes for 3,000 sites |
| | Its founders too | About 30 KB more, by estimate. They go stale, and would name the wrong sites to wipe |
| | Its voters, kept current | A root commit for each repair, which every node fetches. A region's loss would bring hundreds |
| | A highest serial for each region | Smaller yet, but it would also cover cells that were abandoned while being founded |
| Where a cell runs that no map describes | Ask every site. Each that has a replica, or is silent, counts as a voter | Chosen. A live cell is found and asked. A lost one can be given up, at the price of wiping every silent site |
| When to list | As a cell is founded | A region could then not prepare cells without the root |
| | Before its first home, one commit for each cell | A new region's 40 cells would take turns at one compare-and-swap (from reading) |
| | The same, with all cells known by then | Chosen |
| An upgraded cluster | A flag for each region | A recovery needs them all anyway |
| | Only the regions | Built first. `cases/restore/old-move-is-served-twice` then found no plan: its cluster loses a region's quorum for good before the upgrade |
| | Trust the cached maps | The hole itself (variant 6) |

## What it costs

A cell's first home needs a commit of the root, where it needed most of the root's voters. A cell that has been emptied no longer needs either. Each survey of a recovery reads the root once more.
A cluster that lost a region's quorum for good before its upgrade must have all its sites answer once, if need be with empty disks.
That way goes by the sites that the node's maps name. It would miss a cell all of whose replicas are at sites that were added in the lost quorum's last maps, if gossip brought those to none of the others.

## Checks

`models/retire.pml` holds in 1,603,810 states. Spin rejects a home in an unlisted cell, the list as of the retirement, and a list that lacks the older cells.

The simulation of recoveries now also runs the steps of `open-home` and `restore --home` beside two operators, late, lost and repeated. 5,000 seeds pass, of which 1,907 open or restore the home.
A restore that overwrites records fails seed 311. One that ignores the bar fails only seed 3,618, which is past the default 1,000.
It has fixed cells, so only Spin covers a list that grows during a recovery. Asking all sites is in no model; `old-move-is-served-twice` runs it, and `upgraded-root-lists-cells` the usual way.

## Found on the way

A recovery had readied its target for a home's pages when the salvage was lost. Status and the manual said to use `open-home`, which refused: "half restored: finish that instead". Backups were refused too, and with no backup of the home there was no way out.
`open-home` now gives up a home that a recovery has half filled (`TestAHalfRecoveredHomeIsGivenUpWithoutItsFile`, which failed before). A repeat with a missing file says what to do.

A cell of 2,101 homes, which takes two calls, was recovered whole at the first try.
