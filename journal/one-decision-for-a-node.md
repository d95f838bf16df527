# A node decides once whether its sessions would fare better elsewhere

## The problem

[Busy heirs collapsed](the-collapse.md) after a region's loss. Each late session visited, scouted and moved among nodes that were as late as its own, and that cost more than the spare time.
Every limit on it needed a machine that counted as full. The gauge took withheld time for idle, and could not see a quota, so on real machines the limits never applied.

A full machine is also the wrong evidence. It says that no neighbour is better off only where all nodes share one machine, as they do in our tests.

## Options

| Rule | Result |
|---|---|
| A full machine asks for 3 s of patience in advance (`experiments/full-machine-waits.patch`) | Ended most collapses. A site that dies on a full machine takes 5.45 s, and a quota is not seen |
| Any node with late timers does | Keeps sessions on a node that is starved alone: `starved-sites` moved records |
| Each client reports whether its visit helped | Not built. The evidence would come only after the first round of visits, and only from new libraries |
| Sponsors say whether their crowd is late | Not built. It needs no message, but three late nodes of twenty say little of one node's three neighbours |
| A bucket of turns for scouts | Built, and dropped unmeasured. A client pauses for longer after each fruitless search, and starts again whenever its turn lapses. So a scout that keeps its turn reads less |
| **The node asks its neighbours, and few sessions scout** | Below |

## The rules

1. **The gauge** counts withheld time as taken, follows a change of cores, and is exported. Late timers show any other wait, as for a quota.
2. **A node that is short of time asks its three neighbours whether they are too** (`strain.Neighbourhood`), with a datagram a second. Short means full, late with its timers, or answered late by its sponsors on ways that lose nothing.
   Only if none has time to spare is the shortage *shared*. Sessions are then told of their grace, and a starved node says that it is only slow. With no answer, as from 0.7.0, only a full machine counts.
3. **Patience follows the node's own waits.** In a shared shortage it asks its sponsors for a period more than the TTL, or for eight times its longest wait. One period is enough for clients to halve their renewals.
   So a punctual node on a full machine delays a site's failover by 0.2 s, where the prototype took 3. `permit/testdata/lateness.txt` shows both ends.
4. **One session looks for a way to a blocked cell,** and the rest are told once it has left. Up to four do if they have leases there and the shortage is not shared. This no longer depends on the gauge.
5. **Search yields** while writes wait in a shared shortage.

All of it is in the node, so libraries of 0.7.0 gain too.

## What each rule gains

`overload/burst-collapses-busy-heirs` at `31652744`, with `experiments/neighbourhood-switches.patch`. Eight variants ran side by side, on four cores each of a machine that ran nothing else.
Each figure is one run's seconds until the heirs had written every record. The first round had a host that withheld time.

| Off | `BUSY=0.7`; the cores were 59 to 66% busy | `BUSY=0.9`; 62 to 76% | Runs with doubts |
|---|---|---|---|
| Nothing | 22, 10, 9 | 10, 10, 10, 10, 13, 16 | 2 of 9 |
| Patience in advance | 20, 10, 10 | 21, 12, 12 | 3 of 6 |
| The limit on scouts | 26, 12, 9 | 12, 11, 13 | 3 of 6 |
| Asking the neighbours | 14, 9, 9 | 11, 10, 11 | 1 of 6 |
| Any machine's being full | 25, 10, 9 | 20 (**304 records moved again**), 13, 15 | 3 of 6 |
| That, and asking | 18, 13, 9 | 13, 12, 16 | 1 of 6 |
| Those, and the limit on scouts | **Collapsed**, 11, 10 | | 1 of 3 |
| Nothing, with more threads as soon as a node is short | 17, 11, 9 | 11, 12, 12 | 1 of 6 |

**The rules overlap, and no one of them shows by itself.** The limit on scouts is enough to end the collapse, and so is a true gauge. That build also had cheaper records, so even with all off it passed in the two quiet rounds.
The first build with these rules and nothing else passed in 12 s with no doubt, a few minutes after 0.7.0 had saved 48% and left 30,725 records without an owner on the same cores.

Asking the neighbours can gain nothing here, since they share the node's core. It is there for quotas, and for one full machine among idle ones. These are single runs of `region-dark` with 21 nodes:

| Quota and load | Asking | Not asking |
|---|---|---|
| 7% of a core, 30 controllers a site: write gap p99 | 9.7 s | 9.2 s |
| 3.5% and 100 controllers, which is too little to finish the set-up: leases written in a minute | 1,566, and rising | 14, and 19 records moved |

More threads gained nothing, and are left out. The case's spinner takes at most 60% of a core, and the fleet sheds work as it fills, so `BUSY=0.85` and `0.9` reach only about 72%.

On 67 machines [the slice](slices-after-the-cure.md) went from 262 evictions and 674,000 doubts to none and 6,000.

## In turn with 0.7.0

`1cd84bd9` and `556a6913` took turns three times on a machine of 32 cores that ran nothing else. Each turn ran the case four times side by side, and then the dense drill of [the first table](where-the-time-goes.md) with default cells.

| | 0.7.0 | `556a6913` |
|---|---|---|
| The case | Passed 4 of 6; the others saved 70 and 32% | Passed 6 of 6, with all written after 7 to 11 s |
| With `BUSY=0.85`, which gave cores of 63 to 78% | Passed 3 of 6; the others saved 38 to 49% | Passed 6 of 6, after 9 to 14 s |
| Dense: write gap p99, s | 2.67, 2.92 | 2.98, 3.50 |
| Longest stall of other records, s | 0.63, 0.63 | 2.12, 2.23 |
| Doubts | 6, 3 | 38,521, 19,279 |
| Nodes' cores; their GB | 9.4, 8.6; 13.8, 13.8 | 8.3, 9.1; 11.4, 11.7 |

One dense run of each was stopped by our limit of 150 s, while the host withheld much time. It also withheld some in the run of 3.50 s.
On another such machine the new build then took 5.05 s, 0.7.0 took 3.25, and the new build 3.13.

**The dense drill's gap did not gain, and may have lost:** its median is 3.3 s in four runs, against 2.9 s in three. That is not traced.
The stalls and doubts are most likely those of homes that move, long after the failover. The new build founds fewer cells, and so had moved 11 and 12 homes before the drill ended, where 0.7.0 had moved none.
The first move that we saw took 1.8 s, and each run's doubts were those of one, two or four of the largest homes. So a fleet that splits its cells puts healthy owners in doubt.

## Search

Another change had a node always serve 20 searches a second, so that a calm fleet refuses none. Far past capacity, that cost writes. These are single runs on two cores of a busy machine.

| Build | 64 nodes that are offered 4,000 writes a second: saved after a minute | `overload/squeeze`: saved in the squeeze |
|---|---|---|
| 0.7.0 | 920 to 1,060 | |
| Rules 1 to 4 alone | 900 to 1,180; 450 to 730 | |
| With searches always served | 230 to 380; in another run, evictions | 16% |
| That, with no searches offered | 630 to 770 | |
| Searches shed while writes wait on a full machine | 750 to 1,190 | 32% |

Rule 5 asks for a shared shortage in place of a full machine, so that one slow host in a calm fleet refuses nothing.

## What it costs

- A node that is short sends and gets up to six more datagrams a second.
- Halved renewals leave 0.2 s less before a doubt.
- At a node with many sessions whose own link to a cell is cut, all but the scouts leave about a second later.

## Not done

- **Renewals are still late when a voter is,** since nothing in a node goes first. Those 64 nodes fall from 3,000 writes a second to under 1,000 as their backlog grows, as 0.7.0's do.
  Their profile is flat: the test network has 14%, replicas 11%, and Go's scheduler and monitor 16%. That needs one order for all of a node's work.
- A node whose sponsors are late still asks each cell for a trial once a second. That was 281 sessions' permits a second in the case's burst.
- The client still has its six detectors. They now act on one word from the node.
- An heir that gets no page of its grants for 10 s is still ended in that cell.
- Adding threads still waits for a running collection.
