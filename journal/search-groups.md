# Range groups that are real, and cheap

## The problem

The design asks that each range of values have its own members, and that a query reach only the groups that can match. We had built
that once, found it too costly, and replaced it by shards of sites whose members held every range ([search-cost.md](search-cost.md)).
A range was then only an index, and every query reached every shard. The aim now was real groups within 1.3 times the shards' messages
and CPU. The shard form, which lost because it does not do what was asked, is at 6cb1ba3.

The first form was costly for two reasons: a host travelled once for each attribute, and each site talked to each group.

## What was chosen

- **A grid, so a host is filed once.** The space of reports is halved on one attribute after another, and each box is a group.
- **The site splits its batch, and a porter only routes.** The site has the rows decoded anyway, and knows where each host was. The porter
  gathers 250 ms of opaque parts, and sends each group one message. A site still sends one message a second.
- **News is pushed, and digests only repair.** The member that a porter feeds tells the others at once. Exchanges of digests fall from five a
  second to one. At the old rate, twelve members for a region in place of six would have doubled the gossip.
- **The groups replace the shards.** A region of 200 sites was two shards, and is now one with four groups. The index inside a member,
  and its planner, are gone.

## How many groups

This was the surprise: spreading reports is the small part. A query costs two messages for each group that it can match, in each region that
it needs, and one query in seven needs every region. In the simulator, one seed each (`go run ./experiments/searchdesigns -groups N`):

| 5 regions of 200 sites, 50,000 hosts, 1,700 queries/s | Messages/s | MB/s | Busiest node | Age p99 |
|---|---|---|---|---|
| Shards | 10,600 | 12 | 194 kB/s | 1.25 s |
| 2 groups | 9,400 | 14 | 295 kB/s | 1.29 s |
| **4 groups** | 12,000 | 16 | 178 kB/s | 1.29 s |
| 8 groups | 19,600 | 19 | 192 kB/s | 1.28 s |
| 16 groups | 29,900 | 24 | 251 kB/s | 1.29 s |
| The first form, for each attribute (80a1cf0) | 16,600 | 35 | 346 kB/s | 2.26 s |

| Messages/s | Shards | 2 groups | 3 | 4 |
|---|---|---|---|---|
| 3 regions of 60 sites, 9,000 hosts, 300 queries/s | 1,272 | **1,473** | 1,752 | 1,938 |
| 15 regions of 200 sites, 150,000 hosts, 5,000 queries/s | 57,600 | | | **62,100** |

We had meant to give every region four groups. But the budget buys two for each 100 sites, so that is the default, and `search.groups` buys more.
The price is coarse ranges: `cpu > 80` pulls `cpu >=50%`. In the largest run the busiest node takes 232 kB/s against the shards' 226 and a collector's 5,336.

Two savings were left out. Answering a query about the asker's own site from that site would, by our count, have paid for a third group at 60
sites, but mostly because the drill asks such queries. Asking an ordered query's best group first saves a pull, and may add a round trip to a far region.

## CPU

Real nodes, 3 regions of 10 sites on two cores of a busy virtual machine, 9,000 hosts and 300 queries a second, next to no ownership.
The builds are 2764e19 and 0edf36b, alternately. Cores used by the nodes:

| | Shards | Groups | No search |
|---|---|---|---|
| Loopback | 0.56, 0.54, 0.51 | 0.60, 0.53, 0.61 | 0.24 |
| Test network | 0.72, 0.69, 0.74 | 0.96, 0.79, 0.97 | 0.31 to 0.35 |
| Test network, again | 0.75, 0.75, 0.74 | 0.77, 0.78, 0.86 | |

Search's own share rose by 15% on loopback, and by 14% in the last row. **In the middle row it rose by half, and two of the three runs
failed**, with a third of the answers flagged and no violation. The router and the load share those two cores, which were 74 to 87% busy when we
next measured them. We take it that the extra packets tipped the cores into rationing, but did not prove it. One later run flagged 8%.

Four groups were measured only in the simulator, where handling messages took 58% of the run's CPU against 56%. Dropping the index cost less
than we feared: scanning went from 26% to 28%. Nobody has yet served 50,000 queries a second with this form.

## A host that crosses an edge

Two groups may hold different batches of a site. If a host moved from the one with the newer batch to the one with the older, it is in neither.

| Option | Outcome |
|---|---|
| Answers list their batches, and the asker flags a mismatch | Rejected on paper: a region always has a batch on its way |
| The old group keeps the host's last report in its range | Rejected on paper: `cpu < 50` would return reports that are 4 s old and known to be outdated |
| The old group gets the host's current report for 3.1 s | Chosen. The exact filter drops it from queries that it has left |

An unflagged answer's batches lie within 3 s of each other, so the group that had the host in the oldest has it in all. With half the hosts flapping the bytes
are 1.4 times the calm's, where shards took 1.1, and the messages are the same. A test removes the lingering, and hosts go missing.
A change of ranges forgets who lingers, so it flags sites for 3 s.

## Smaller things

- A query with a limit asks one group first. Drawn evenly, the few busy hosts would be offered as often as the many idle ones, so the draw follows the sizes that members report.
- Porters answer no queries, so "the member has just answered" could no longer excuse a receipt. An answer now says which of the asker's batches the member holds, which proves the whole path.
- Our first porter tried dead members one by one, and a group that lost its members and its porter together was not whole after 4 s. It now probes a whole team at once.

## Memory and fairness

Fixed counts of jobs and rows allowed hundreds of megabytes on any machine, first come first served. Queries, their rows and unread answers now draw on one pool, by
identity or asking node; batches and queued messages have shares too. Dropped rows had only marked an answer truncated, so an ordered answer could meet its limit with the wrong hosts
and no flag. They now flag it. Rates are shared likewise: an identity under its equal part of a second is served on the others' credit.

## Slow dials

A fleet of 3,000 sites collapsed under handshakes as it started, and search was among the suspects. The simulator's connections had cost no time, so we gave them some.
A first contact that took over 200 ms counted as silence. A site then tried every porter, and each of those every member. Pairs of nodes connected, for 320 sites:

| A dial takes | Only reports | With queries |
|---|---|---|
| No time | 404 | 1,950 |
| 0.5 s; 2.5 s | 926; 3,673 | 5,018; 9,992 |
| The same, if a first contact may take twice as long as the node's last did | 422; 448 | 2,028; 2,079 |

A fixed allowance would have slowed every change to a stand-in, which is always a first contact. A site still needs one connection for each group that it asks,
so groups cost about twice the shards' connections.

## At the edge of the CPU

The six search drills fill 85% of two cores before any fault. All passed twice. In a third round (b83e45e) two failed, both starved before their fault, one with 50 false
failovers and no violation. Under `search-flood` the groups flagged 1%, 52%, 76%, 80% and 84% of their answers in five runs, and the shards 1% and 24% in two. The machine's speed
varied widely, but a query that costs more reaches the cliff sooner, and rationing did not keep every lease out of doubt there.

Slower gossip had also left members with two timers a second to measure their lateness by, in place of five. A member that is pulled now sets one every 200 ms. We did not measure what that gains.
