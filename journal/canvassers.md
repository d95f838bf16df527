# Who asks all cells

## The problem

Two questions had no address: which other list has a host, and which cell serves a home that the maps have lost. The node that wanted to know asked every cell.
That happened for each new reporter, each round for an absent host, and each request that had waited 3 s for a silent cell. With 3,000 sites and 600 cells, hosts that first
report over 15 s after their nodes' start cause 1.8 million queries.

## Options

| Option | Verdict |
|---|---|
| Ask a few cells a second, nearest first | Rejected on paper. Each node still ends up connected to every cell, and a lost home takes minutes to find |
| Skip the search at a site that has never listed a host | Rejected. It spares only a new fleet, and brings back [an old bug](bugs/moved-agent-flags-old-site.md) for new sites |
| One node of each region asks only that region's cells, for everybody | Rejected on paper. The cells of a dark region still serve, and they are the ones that matter then |
| **Three nodes of each region ask all cells for its sites** | Chosen. `internal/net/route/canvass.go` |

A canvasser gathers questions for 100 ms, and asks 200 cells a second. Questions go to the three in turn, since one may answer its region and reach no cell.
Up to eight cells, and until format 8 is on, a node is its own canvasser. Search stays honest because a find can only clear a flag, and the site that misses a host asks again.

## Gain

Twenty sites each look for a host and a home at once, on a fake clock (`go test ./internal/net/route -run 'PlainNode|EachAsks' -v`):

| Cells | A plain node's peers | Its messages | Queries in all |
|---|---|---|---|
| 100, each asking for itself | 101 | 205 | 3,980 |
| 10 | 4 | 6 | 38 |
| 100 | 3 | 4 | 218 |
| 600 | 3 | 15 | 1,817 |

The 15 are a question every 0.5 s while the canvass lasts. A first version had no pause before a canvass. Cells that answer at once then got 110 queries in place of 38.

With the limit of eight cells taken out, five cases on moved hosts and hidden homes passed on real processes. Most of CI's fleets are too small to use another node as canvasser.

## The followers' descriptors

With 600 cells, followers held up to 2,880 descriptors in the fleet of 2 million records and 3,458 in the grown one. With 152 cells it was 1,133 and 1,349.
This is read from the code and from those runs. **It was not reproduced,** since no node of a small fleet has that many peers.

- A stale query goes to the cell's nearest replica. For most far regions that is the same follower.
- A rare query goes through one of the region's six hubs. But the hosts' arrival sent each hub 20,000 at once, and a hub that is late is shunned for 10 s. Each site then dials for itself.
- So one follower gets a connection from nearly every site, and each site has one to each cell. That fits the other roles, whose most was 760 to 1,150.
- Idle connections last two minutes, which is longer than the drill's calm.

The other candidate is a surveyor, which is a follower too. It has a connection to each site of its region and to a voter of each cell, and pings more voters when answers are late.
If the next run across machines still shows thousands, look at `kestrel_transport_connections` of those nodes.

## What still asks every cell

Calls whose subject is the whole fleet: a drain by name or site, status, backup, and a list of all homes while the root is down. And the two roles: canvassers and [surveyors](calling-for-room.md).
