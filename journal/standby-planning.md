# Who stands by with which cell

## The problem

A cell can deal a dead owner's records only to sessions that are already attached to it, and each
attachment costs renewal traffic. The slowest heir sets the write gap, so a lost region's records
must spread evenly. A pool may have two members or thousands, and a member cannot tell which.

## Options

`go run ./experiments/standbychoice` models one region that succeeds two others of 20 cells each.
Each figure is the mean of 200 draws; it counts records and times nothing.

| Members | Choice | Cells each | Busiest member / mean | Lost cells with no heir, of 20 |
|---|---|---|---|---|
| 200 | Every cell | 40 | 1.00 | 0 |
| 200 | Six at random | 6 | 2.03 | 0 |
| 200 | Six by the site's place in the topology | 6 | 1.00 | 0 |
| 200 | Planned | 6 | 1.00 | 0 |
| 20 | Six at random | 6 | 2.02 | 0.7 |
| 20 | Six by site | 6 | 2.05 | 0.7 |
| 20 | Planned | 6 | 1.00 | 0 |
| 2 | Six at random, or by site | 6 | | 14.4 |
| 2 | Planned | 40 | 1.00 | 0 |

Every cell is even, but its traffic grows with sites times cells. Choosing by site is perfect when
there is exactly one member at every site, as in the reference drill, and no better than chance
otherwise. Both local rules leave cells with no heir in a small pool, which breaks the failover
promise and not just a target.

## Choice

One node of each region, the surveyor, reads the cells and plans for all members that report to it.
The first idea was only to share its survey and let each member choose. But members that all see the
same shortage all rush to it, and the surveyor has to know its subscribers anyway, so planning there
cost no more messages. One plan for 200 members and 80 cells takes 1.2 ms (`BenchmarkPlans`).

The surveyor needs no election. Two at once each cover every cell with their own members, which
costs attachments and nothing else. Members bring their plans along, and a new surveyor waits 3 s
for them, or it would spread its first three members over every cell.

## What had to be handled

- **Churn.** Each change is a log entry. Plans keep their cells, and tolerate a capacity a quarter
  below the ideal. With 200 members and 520,000 records arriving in 20 uneven steps, a member sees 14
  changes in all. It was 20, and one member leaving changed 62 attachments, while the limit of cells
  for each member was a plain ceiling: 600 seats over 199 members allowed four each.
- **Orphans in the middle of a failover.** Moving capacity to the first cell that reports orphans
  would take it from cells whose sessions expire a moment later. Only orphans beyond the cell's room,
  or unchanged over two surveys, attract capacity.
- **Capacity in a dead cell.** Capacity is lowered in one cell before it is raised in another. A cell
  without a majority can never confirm that, so a member with a capacity of one could have been of no
  use to a healthy cell. After 3 s of silence the share is written off: exceeding a capacity after a
  double fault is the lesser harm.

## With many small cells

- **One cell of each region for a member, not three.** Cells of equal size need no finer division, and each attachment is renewed five times a second.
  In the model above a member now has 2 cells, not 6, and the busiest still has the mean.
- **A third region stands by only if the successor lacks room or has under three heirs.** Every region that is attached to a cell sends its five voters
  digests. The price is a survey or two more when all of a cell's heirs die with its owners. We did not measure the saving by itself.
- **Holding a lease somewhere no longer changes a plan.** Each handoff used to add a cell to it, and so divided the member's capacity anew in all its cells.
- **Members are planned by their key prefixes.** With few heirs for each cell, all of them could belong to a tenant that may not hold its records.
- **Far cells are watched, not ignored.** Past 32 cells a region used to ignore those with no voter in it, and small cells would have brought that limit down to
  160 sites. Past 640 sites it now asks them every 5 s, and stands by while they have orphans.
- **Surveying alone was a stampede.** A node whose three surveyors were each 2 s late surveyed all cells itself. When 3,000 sites were short of processors,
  that was open to every node at once. In a region of over 32 sites a node now only moves on to the next candidate, with doubling patience.

[The grown fleet](grown-fleet.md#one-way-to-plan-standbys) has since removed the limit of 640 sites.
