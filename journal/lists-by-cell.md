# Lists ask by cell

## The problem

A list across homes sent one read for each home, 16 or 128 at a time, and began each page with one home again. Ten records beside 3,200 empty homes took
[43 s](bugs/list-waits-for-empty-homes.md). The floor is one round trip for each page.

## Options

| Option | Outcome |
|---|---|
| Ask every cell for a whole page under the prefix, and merge | Rejected on paper. A full fleet would read 160 pages for each that it returns, and a cell does not know which homes the caller may see |
| Ask each cell first which homes have a match | Rejected on paper: two round trips for every page |
| **Name a cell's homes in one query, for a window of homes that follows how full they have been** | Chosen |

The window starts at one home. It grows sixteenfold in each round, but no further than would fill the page at the density so far. The page's token carries it on, so a
later page mostly takes one round. The token also has the point that the list has reached in up to 64 cells, and each of those may then be read at the nearest replica.

Going from one empty home to all homes at once would save two rounds. But a list with a filter looks at 4,096 records for each query, and in a full fleet every
cell would do that in every round, while only the first one's progress ends up on a page.

A cell passes over the homes that it does not serve, and says so. They are then asked for one by one, which follows moves as before. A cell of 0.7.0 ignores all homes
but the first and is treated the same way, so this needs no format.

## What it gave

Three cells, 80 ms apart, on two or three cores. Seconds for `kestrel list`: for the key spaces, the median of three.

| List | 0.7.0 | A new node, with cells of 0.7.0 | All new |
|---|---|---|---|
| 10 records beside 3,200 empty homes, with values | 43 | | 0.5 |
| The same, by owner | 8.3 | | 0.5 |
| A key space of 9,600 records, with values | 4.4 | 0.45 | 0.45 |
| A key space of 96,000, with values | 10.4 | 0.98 | 0.81 |

Each cell had a replica in the reader's region. Where it has none, a page of 1,000 records takes a round trip.

## Left

`--waiting`, and `--owner` for an owner of over 4,096 records in a cell, still look at every record, 4,096 for each round trip.
