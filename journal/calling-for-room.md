# Moving room to the cell that needs it

## The problem

A standby's capacity is divided among cells in advance, so that it never inherits more than it asked for. With more cells, more of it goes to reserves:
each cell's own region keeps room for two of its controllers, which is everything when a cell has one site. Where a cell was then short, its records waited for
the expiry, a survey, a plan and two commits. More cells alone turned a gap of 1.7 s into 2.7.

The planner alone, with three regions of 40 sites, and 650 records at each. These are the cells with too little room outside their region:

| Capacity, in a controller's own records | 6 cells | 24 | 60 | 120 |
|---|---|---|---|---|
| 0.5 | 6 | 24 | 60 | 120 |
| 1.2 | 0 | 24 | 60 | 120 |
| 2 | 0 | 0 | 0 | 35 |
| 3 | 0 | 0 | 0 | 0 |

## Options

| Option | Verdict |
|---|---|
| Serve a region's loss first, and the own region's reserve from what is left | Tried in the planner alone (`experiments/standby-tiers.patch`). At 1.2 it leaves 0, 0, 0 and 35 cells short, but it does nothing at 0.5, and plans swing more |
| Offer the same room to the cells of different regions, and give back what exceeds the capacity | Not built. It needs a node that can turn down an inherited lot, through moves and reopenings |
| **A cell that is about to be short calls the surveyors** | Chosen. Offers still never add up to more than the capacity |

Sponsors warn of a silent owner at 1.05 s, and grants are due at 1.7. Each surveyor leaves a query at each cell, which a voter answers as soon as the missed owners' records exceed the room
(`internal/core/cell/scarcity.go`). The surveyor asks that cell, and plans with the rules that it had for long TTLs. The members lower their offers elsewhere and raise them there.
A pool with ample room never calls, and nor does a starved cell. It needs no format: a cell of 0.7.0 refuses the query, and is surveyed as before.

A first version also called once orphans had waited for a second. By its code, a large burst would then have been surveyed 75 times a second while it was dealt. Now their number must stand still.

The shortage has to be latched. Otherwise the room's arrival would end it, and the next plan would take the room away before the expiry.

## Gain

Thirty real nodes on virtual time lose a region of ten. Each has a controller with ten records. This is the longest write gap in seconds, one run each:

| Capacity | Cells | Before | With calls |
|---|---|---|---|
| 20 | 6 | 1.67 | 1.67 |
| 20 | 15 | 2.73 | 1.79 |
| 20 | 30 | 2.67 | 1.79 |
| 10 | 6 | 2.50 | 1.79 |
| 10 | 30 | 2.79 | 1.75 |
| 6 | 6 | Not run | 2.20 |
| 6 | 30 | Not run | 1.88 |

Real processes on four cores, in turn with 0.7.0, gave a gap at p99 of 2.04, 2.09 and 1.93 s, against 2.65, 2.64 and 2.65. The new build had this release's other changes too.

    kestrel drill region-dark --regions 3 --sites 5 --sites-per-cell 1 --round-trip 80ms --records 3000 --writes 300 --capacity 200 --calm 3.11s --fault-for 4s

Virtual time has no cost for computing, so a large burst's extra commits were not measured.

That fault always fell at one moment of the surveys' second. `TestTheWriteGapDoesNotGrowWithTheCells` tries three, with twelve cells, and survivors that have only a quarter more room than is needed:

| | Runs | Median gap, s | Longest gap, s |
|---|---|---|---|
| Without calls | 9 | 1.76 to 2.31 | 2.09 to 2.80 |
| With calls | 12 | 1.74 to 1.90 | 1.88 to 2.67 |

So **the last records of a pool that is nearly full are hardly quicker.** We take it that the two regions, which do not confer, serve the same cells first. Each further round costs about 0.5 s.
A cell that has called is asked every 0.2 s for 1.5 s, which spares those rounds the wait for a survey. With room for 2.4 times the need, that took the longest gap from 2.18 s in 15 runs to 2.00 s in 6.

## Rare surveys

A far cell for which nearer regions provide is now asked every 8 s, and not every 3. Of 600 cells in 15 regions, a surveyor asks 157 a second, where it asked about 250 by count.
The calls add 12. Longer periods would leave too little of the 15 s if a call is lost with its replica.

A cell rests so only if every pool of the region is provided for in it. A pool's first records in a cell still get standbys within 3 s, so one small pool undoes the gain for its region.

## Plans that never came to rest

Regions kept making up for each other's shortfall. To join or leave a cell shifts all of a member's room, which put other cells short. That is the likely cause of the calm's tripled bytes on virtual time.
A region that backs a cell now keeps a few heirs there until the successor has half as much room again as it needs.

| The planner alone, in 80 settings (`cover` in `internal/node/standbys`) | Settings that never rest | Their changes in ten rounds |
|---|---|---|
| Before | 3 | 1,202 |
| Serving a region's loss first | 10 | 4,548 |
| **Staying** | 2 | 131 |

## What is left

- **The questions are not shared among nodes.** One surveyor still asks all cells for its region, and plans for all.
- After a crash there is no warning, so the call comes with the expiry.
- Plans still change for ever in 2 of the 80 settings.
