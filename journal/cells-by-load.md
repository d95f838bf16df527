# Founding large cells, and splitting them by load, lost

## The problem

[Five sites, always](cells-of-five.md) was chosen on dense fleets, and not measured on thin ones. The first such runs, on 32 quiet cores, one each:

| | 0.7.0, cells of 20 | Cells of 20 | Cells of five |
|---|---|---|---|
| "Beside etcd": nodes' cores in the calm | 6.7 | 8.1, while profiled | 11.5; 14.2 while profiled |
| The reference: its calm | 19.2 cores | 15.7 cores | **It collapsed before any fault,** and did not recover |

The cost is rounds. A cell has about as many whatever its load, each with a synced write at every voter and a packet to each. Syncs took 3.7 s of the profile with five, and 0.5 with 20.

## The question for many machines

Does a slice that is founded with cells of 20 split by itself, come to rest, and then fail over as fast as one founded with five?

**No.** Both ran on the same 67 machines of two cores, once each ([all output](runs/slice-sizes)). The second did not wait for rest, since the budget for machines had run out.

| Slice | Founded with 20 | Founded with five |
|---|---|---|
| Until rest | 343 s, with 439,000 doubts and **5,979 failed writes** | Not waited for |
| Write gap: p50, p99, longest | 3.88, **14.70**, 16.50 s | 3.40, **6.12**, 6.31 s |
| Its limit | 4.19 s | 2.69 s |
| Stall of other records at p99 | 2.78 s | 0.98 s |
| Nodes' cores in the calm | 22.9 | 24.8 |
| Verdict | Failed | Passed |

The three failed writes that the drill printed came during the moves, and were one controller's. They are not traced.
Nor is the gap. The drill deals sites to machines by the founding's voters, so the split fleet was seated for cells that it no longer had. Its burst also took 159 core-seconds, against 63.

Where the time went with five:

| Phase | Half | 90% | All |
|---|---|---|---|
| Leader elected, of 12 cells | 1.29 s | 1.32 s | 1.34 s |
| Expiry committed | 1.58 s | 1.72 s | 1.73 s |
| Values delivered, of 49 heirs' machines | 4.88 s | 5.11 s | 5.19 s |
| First writes saved | 6.07 s | 6.30 s | 6.31 s |

There is almost no tail. In the burst the voters' machines spent 30% of their time in nodes, 30% sending, 8% in the load and 1% on disk. The host withheld 8%, and 23% was idle.

## The choice

| Default | A thin fleet | A dense fleet |
|---|---|---|
| **Five** | Its calm costs 1.7 times as much. That harms it only if its machines were over half busy | 6.1 s |
| 20, split by load (`experiments/found-large.patch`) | As before | Failed writes while it splits, and then 14.7 s |
| Five for new fleets, 20 for upgraded ones | Not built. Nothing in the maps says how a fleet was founded, and its number of cells cannot: a new region gets four at a time | |

Five stays, and the changelog has the step that keeps 20. **That is a choice between two faults.** The cure is a round whose cost follows its load, such as one sync and one packet for all the cells that two nodes share.

**Wrong guess:** that staged moves had made splitting harmless. They were tested with 2 MB homes on loopback, and these have 15 MB at 80 ms on machines that are half busy.
