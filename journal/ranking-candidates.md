# Choosing voters in a large region

## The problem

To fill one seat the planner sorted all of a region's sites. A region has cells in proportion to its sites, so a steward's pass cost the square of its size, and
[at 10,000 sites a scene did not end](grown-fleet.md).

## Options

| Option | Verdict |
|---|---|
| Take the best in one scan, with no sort | Still the square |
| Look at a few sites at random | Loses the even loads, and finds nothing where few sites have answered a probe |
| One ranking of each region, kept up to date | Not enough. In a dark region no site is usable, so each seat would walk the whole ranking |
| **A ranking for each *pool*: the open sites, those that answer, and so on** | Chosen. A dark region's pool is empty. A seat looks at eight sites of each of the two least loads |

Ties then fall differently for each parent, and for each group only among those sixteen. Regions of up to 256 sites are still compared whole, so no existing layout changes.
A test places 900 groups at random and finds the five best of each shortlist as good as those of the whole region.

## Gain

All stewards' planning in the 20 s after a region's loss, with five regions and cells of five sites. One run each, on a crowded machine; the first row is the earlier page's.

    go test ./internal/control/steward -run xxx -bench Repair -benchtime 1x

| Sites | 300 | 3,000 | 30,000 |
|---|---|---|---|
| Before | 0.08 s | 1.8 s | Not run |
| After | 0.09 s | 1.0 s | 11.7 s |

Each pass still builds its rankings anew, so it grows with the fleet times a logarithm. If most sites of a pool lack disk for a cell, a seat still walks past them all.
