# Cells of five sites, and waiting for rest

## The problem

With cells of 20 sites, [the slice's failover](slices-after-the-cure.md) took 17 to 30 s, since nine machines took in all its first writes. With five it took 7 to 9 s.
The fleet did split such cells by itself, but only after a minute of measuring, and its moves [put leases in doubt](staged-moves.md).

## The size at the founding

| Option | Verdict |
|---|---|
| Found large, and split as records come | Rejected. A fleet is slow to fail over while it fills, and three quarters of its homes must then move |
| Found by a count of records that the operator expects | Rejected. It is one more setting, and a wrong guess is the first option |
| Found small, and merge cold cells | Not built. A cell that is emptied keeps its replicas and heartbeats, so merging would first need a way to end cells. The fleet of 2 million records has 3,300 records in a cell of five, which is about the size that we want |
| **Five sites, always** | Chosen |

[An earlier try](cell-size.md#five-everywhere-lost) collapsed on what each node did for each cell. [Canvassers](canvassers.md) and [sponsors that tell two voters](telling-two-voters.md) have since removed most of that.
On 0.7.0, five made the calm of the fleet of 2 million records a quarter dearer. That was not measured again.

[Splitting](where-splitting-ends.md) still goes further where rounds stay full or cells are oversized. It used to end at two sites, and never moved a home of over 40 MiB.
So five sites of 54 MB each stayed in one cell for good. Such a home now gets a cell of its own.

## Upgraded fleets

They keep their cells until format 8 is on, so that no home moves while nodes restart. `upkeep/large-cells-split-after-upgrade` rolls 44 sites forward from 0.7.0 under load.
Two cells of 20 became eight of five, and were at rest 83 s after the format came on, with no failed write and no doubt (one run, on loopback).

Founding a cell, or moving a sound voter, used to make the balancer forget its loads and measure for another minute. Only a missing voter does so now. Four cells shed homes together.

## Rest

The balancer acts on six periods of 10 s, and a drill cannot wait that long to learn that nothing will happen. So after each period the steward also plans as if that period's load will last, and status gives the result as due.
A fleet with nothing to do was at rest 20.6 s after its traffic began, which is the least that a drill waits. Doubts before the calm were never counted, and now have a figure of their own.

**The first runs across machines never came to rest:** each large region had 6 to 26 homes to move, in a new fleet with an even load. A few of the drill's records are far busier than the rest, so its cells get from 540 to 1,210 changes a second by chance.
A cell shed homes at 1.5 times the idlest one's load, and among 23 or 90 cells that ratio was up to 1.9 or 2.2. The limit now widens with the number of cells.
Comparing with the median would have been at the brink, at 1.496, and would not fill an idle cell beside one hot home. The fix is tested on the balancer's model with those figures, and not across machines.

The slice's set-up took 47 s. Each controller had the same number of requests in flight, and the largest have three times the mean's records. They now have more in proportion.
An uneven fleet of 60,000 records at 160 ms then took 21.8 s, where it had taken 32.2. Scaling within each process alone gave 26.6.
**On the slice it gained nothing:** 45 and 46 s. So something else bounds it there, most likely the machines.

## What grows with the cells

On virtual time a far region grew from 4 sites to 36, and the fleet from 16 cells to 32. The median node of another region had:

| | 16 cells | 32 cells |
|---|---|---|
| Messages sent a second; received | 114; 108 | 110; 104 |
| Connections | 53 | 60 |
| Handshakes since its start | 104 | 112 |

Two earlier forms of that test failed, and we took both for faults of the test:

- With 15 regions of ten sites in place of 5, messages rose by 6 to 9%, and connections from 59 to 126. Most of ten sites are hubs or canvassers, and each region's dial every cell. **So a voter's connections do seem to grow with the regions.** That was not traced.
- With the growing region nearer, its voters came to the nodes that were measured: connections rose from 44 to 64.

## An aged fleet is still dear

    kestrel drill calm --regions 3 --sites 10 --round-trip 80ms --controllers 10 --records 60000 --writes 5000 --value-bytes 200 --max-value-bytes 4096 --warmup 6s --calm 8s

| Two runs each, on four cores | Nodes' cores | Packets a second | Of them, part-filled segments |
|---|---|---|---|
| Tidy | 1.22, 0.97 | 21,800, 21,300 | 810, 530 |
| `--scattered 0.5` | 1.93, 1.86 | 27,800, 27,500 | 3,770, 3,720 |

**That is 58 and 92% more, and the aim is 20.** We had expected permits to be the cost. But one touch already serves all of a node's sessions in a cell, renewal messages rose by 7%, and no part of the profile stood out.
The added packets are small segments and their acknowledgements. So the cost is most likely the writes' own: a node has a stream to each cell, with few writes in each frame. This fleet has only six cells, and with hundreds each scattered write would travel alone.

That is not proved. A twin with 18 sites and 1,800 writes a second sent only 7% more messages when scattered, and so is no test of it. Its machines are never busy, and real ones gather a dense cell's writes for longer when they are.
Part of the difference may thus be a saving that only the tidy fleet gets: in one of its runs a write took as long as a scattered one.

Neither remedy was built. A region could gather its writes for each far cell at one node, at the price of a hop. Or records could be brought back to the sites of their cell.
