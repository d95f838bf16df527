# Scattering a lost region's burst

## The problem

On 60 one-core machines 0.3.0's write gap was 4.4 to 6.0 s at p99. Six of the successor region's 20 machines were full, and the third
region was nearly idle. [Smaller cells](cell-size.md) alone only filled all 20.

## Several successors

A calm write needs both home voters and *one* in the nearest region. So a cell can have its pair in another region and its single voter
in the nearest, at no cost to writes. It then [has to elect](successor-election.md) the pair, although the single voter's log is ahead: until it did,
the nearest region still sent three quarters of the burst.

A region qualifies if it is at most 15 ms farther from the nearest one than the second backup is, since a failover pays that round trip three times.

| Which cell gets which | Why not |
|---|---|
| By a hash of the cell | Four cells over two regions split evenly only three times in eight |
| By a low-discrepancy sequence over exact shares | Off by one cell in small regions, or one new site flips a cell that sits on a boundary |
| Count the present successors and fill the emptiest | Every planner then needs every cell's state, and a repair upsets the counts |
| **A fixed cycle by Sainte-Laguë's method, over shares rounded to sixths** | |

The cycle is a function of the topology and the cell's serial, so founding, repair and an upgrade all reach the same layout. Among equally loaded
sites the planner prefers one with no other cell of the same region, then one that leads nothing, then a light one. Those three are on paper only: we did not measure them apart.

## What each part gains by itself

Three regions of 20 sites at 100 Mbit/s, on four shared cores of a busy machine (`77b4286`, [the command](cell-size.md#on-small-machines)), taking turns.

| | Write gap p50, s | p99, s |
|---|---|---|
| Everything, with cells of 5 | 2.72, 2.58, 2.60 | 3.35, 3.09, 3.48 |
| Cells of 20 | 3.78, 3.93, 3.67 | 4.11, 4.19, 4.75 |
| One successor | 2.52, 2.41, 2.50 | 3.95, 2.68, 3.16 |
| Heirs also at voters' and relays' sites | 2.58, 2.62, 2.68 | 3.15, 3.12, 3.51 |

**Only the cell's size shows here.** Each site has a link of its own and four cells fit into one region, so a second successor has nothing
to relieve, and its slightly longer round trips cost 0.1 s. It is for a region whose machines are all full. Its evidence is a probe on the 60
machines before it was built: halving each machine's share took p99 from 4.79 to 3.08 s. The finished feature has not been switched off there.
Keeping heirs off busy sites is unproven too. It cannot help a link, and our cores were too few to test it with capped processors.

The floor at 100 Mbit/s is about 2.3 s: the leader sends 5 MB in 0.4 s, between values that arrive at 1.75 s and a round trip. We are 1 s above it.

## One huge home

A batch is atomic and a watch is ordered within a home, because one log holds it. Splitting a home over cells needs a commit across cells and a
merged order of events, so we did not. A key space spreads such records over 64 homes instead. A cell's heirs are all the members that its share
of the region's records calls for, but one replica still sends all values.

So we made that replica faster. `kestrel bench growth --records 650000`, on four shared cores, one run each:

| | Until the heirs hold every value |
|---|---|
| Records dealt one by one (`6afe2aa`) | 22.8 s |
| Dealt in runs of up to 512 neighbouring keys (`ad73740`) | 19.7 s |
| And each run read in one pass (the change that became `98a99ce`) | 9.4 s |

We expected runs alone to do it, since the profile showed 32 KiB blocks being read once for each value. With the blocks cached, a get still cost
about as much, in a filter and an iterator for each table on disk. Where owners' keys alternate, a burst of over 32,768 records first
becomes orphans, which are in key order, and only then is dealt.
