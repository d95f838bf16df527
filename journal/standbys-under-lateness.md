# Lateness multiplied standbys

## How we knew

The [grown fleet](fleets-with-permits.md#does-the-grown-fleet-pass) collapsed while it was being set up, in two regions of eight. Their nodes spent 22% of their time on a session's cells and 16% on a cell's sessions,
and troubled cells had sessions from every region. Those two regions had had four and six surveyors, and one that stayed sound had had one. One machine had never shown this, since it holds too few cells.

## Three loops

| Loop | In a test, before | Rule |
|---|---|---|
| A node whose surveyor is late turns to the next. That one hears a few members, and gives every cell three heirs from among them | A member's 5 cells became 26. With 600 cells, about 150 | A cell that others in the region provide for keeps what it has. The cell's own count says so, and surveyors still do not confer |
| A cell that leaves promised room unused is promised more, by every region and pool, and failed promises stay | Sixteen more members each 3 s, until it had the pool | A lot keeps 16 failed promises at a time, in turn. A starved cell gets four new ones a round |
| A cell's first records have no heirs until its successor has surveyed it, so all other regions stand by | Three or more from each | A region with a large pool gives the nearer ones 6 s |

We did not drop the second surveyor: without it a dead one would leave new standbys without a plan.

**The price:** where hundreds of members have all been out of a cell's reach, one that comes back may wait its turn.

## Who stands by where

A site's favourite cell was its place modulo the cells, so the 20 sites that share sponsors had 20 different ones. A sponsor needs a key for each voter of each. Favourites now go in blocks.
