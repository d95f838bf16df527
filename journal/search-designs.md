# Gossip groups against the alternatives

## The problem

150,000 hosts report each second, and a query should be answered in 20 ms from reports under 2.5 s old,
on both sides of a split, with no node that takes the whole fleet's traffic.

## Method

`go run ./experiments/searchdesigns -design NAME` runs each design in the search simulator on the same
hosts and queries, with the same messages, row encoding and checker. None broke the promise. Work takes no
time there, so latency is the network's and the timers' (1 to 2 ms for a round trip inside a region), and
bytes are payloads. One seed each; the run is deterministic.

- **kestrel**: the product as of 0.3.0. Three members hold all the groups of 100 sites, and are pulled. [search-groups.md](search-groups.md)
  says what replaced it. The rows below were measured before that, and `-design grid` last ran at 6cb1ba3.
- **per range**: three members for each range of each attribute, as at 80a1cf0.
- **grid**: one group for each of 4 x 4 ranges of CPU and memory, on either layout.
- **focus**: FOCUS's form as we understand it from its slides. Reports stay at their sites, every site
  with a host in a range is a member, and the query is gossiped (to 3 peers, 3 times, every 100 ms). It gets its
  router and its membership protocol for nothing, and sites stand in for hosts, which flatters it.
- **central**: one collector in the most central region. Sites forward their reports in one message a
  second, or in **central-per-host** each report travels alone, as from a host that reports directly.

## Results

5 regions of 200 sites, 50,000 hosts, 1,700 queries a second. The split cuts off one region; the last
column is how many of its broad queries still met their limit.

| Design | Broad p50 / p99 | Fleet-wide p99 | Age p99 | Messages/s | MB/s | Busiest node | Split |
|---|---|---|---|---|---|---|---|
| kestrel | 2.5 / 2.9 ms | 258 ms | 1.24 s | 10,600 | 12 | 191 kB/s | 100% |
| grid | 2.5 / 2.9 ms | 258 ms | 1.25 s | 10,300 | 13 | 208 kB/s | 100% |
| per range | 2.5 / 2.9 ms | 261 ms | 2.26 s | 16,600 | 35 | 346 kB/s | 100% |
| per range, grid | 2.5 / 4.4 ms | 259 ms | 2.25 s | 34,100 | 33 | 193 kB/s | 100% |
| focus | 25 / 96 ms | 625 ms | 1.30 s | 758,000 | 889 | 1,559 kB/s | 100% |
| central | 93 / 213 ms | 213 ms | 1.14 s | 5,300 | 6.7 | 1,748 kB/s | 0% |
| central-per-host | 93 / 213 ms | 213 ms | 1.14 s | 54,400 | 11 | 6,214 kB/s | 0% |

15 regions, 150,000 hosts, 5,000 queries a second:

| Design | Messages/s | MB/s | Busiest node |
|---|---|---|---|
| kestrel | 59,200 | 56 | 237 kB/s |
| per range | 82,900 | 136 | 414 kB/s |
| central | 16,000 | 26 | 5,336 kB/s |
| central-per-host | 162,800 | 40 | 18,728 kB/s |

- **FOCUS's form loses on every count.** A site with 50 hosts has one in nearly every range, so
  ranges prune nothing and each query visits the whole region. It also flagged 2.5% of answers in a healthy
  fleet, since gossip now and then misses one member of 200.
- **The collector is the cheapest and the freshest**, at half our bytes. It loses on the latency of the
  common query, and in a split. Our busiest node takes 1/22 of what it does if sites batch for it, and 1/79 if not.
  With 5 regions it is 1/9: a member takes one shard's reports, so the ratio is
  about the number of shards. Relays were the busiest until a region had 12 of them instead of 8.
- **With members for each range, the grid halved the busiest node and doubled the messages.** A host is in one square
  instead of three groups, but a query on one attribute pulls a whole row of squares. With shards the groups are only
  an index, and the grid changes no message. A third attribute would need 32 squares, so groups stay per attribute.
- **Shards beat members for each range on every count.** [search-cost.md](search-cost.md) says why.

With half the hosts crossing an edge each second (`-flap`), the product's traffic is 1.11 times the calm's, because
more hosts match some queries.

## Choices inside the design

**Membership is a preference.** Members are the first responsive nodes of a ranking that everyone derives
from the roster, and any node serves a shard that it is asked for. Coverage is judged by batches alone, so a
wrong idea of who is a member costs time and never an answer. There is no membership protocol to get wrong.

**Queries cross regions through relays.** If every asker pulled remote members itself, a fleet of 1,000
would hold some 40,000 mostly cold connections, and a cold one needs three round trips where the goal is one.
Up to 12 relays a region keep theirs open, straight to the far members, which apply the limit before the
answer crosses. We did not build the direct form.
