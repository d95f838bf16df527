# What search costs

## The problem

Search shares its nodes with ownership. On these virtual machines the unit of cost is the message: it wakes a
process whose caches are cold. We have had three layouts. Messages a second in the simulator, for 1,000 sites,
50,000 hosts and 1,700 queries a second:

| Layout | Messages/s | MB/s | Age p99 | Busiest node | Code |
|---|---|---|---|---|---|
| Three members for each range; sites send to each | 32,100 | 29 | 2.12 s | 324 kB/s | Before "Send batches through porters" |
| The same through porters, which regroup batches by range | 16,600 | 35 | 2.26 s | 346 kB/s | 80a1cf0 |
| Three members for each shard of 100 sites, holding all ranges | 10,600 | 12 | 1.24 s | 191 kB/s | 37af9cf to 6cb1ba3 |

A fourth, [a grid of real groups](search-groups.md), has since replaced the shards.

With porters, 500 nodes could not serve 150,000 hosts and 5,000 queries a second on 32 cores. A profile of the whole
machine (`perf record -a`) had no peak: of 20.6 cores, 6.0 were system calls, 2.7 the runtime's monitor thread, 1.5 the
collector, 1.1 scanning and 0.9 TLS handshakes. The same cluster without search took 6.0. Tuning would not close that.

## Shards

A member for each range spreads the load badly. Every host travels once for each attribute. The fullest range holds
most of a region anyway, since real hosts are mostly idle. And a query needs a connection to a member of every range.

We also weighed dealing the ranges out to a few teams. A host is in three ranges, so each of two teams would get some 85% of
the hosts; we did not build it. Cutting by *site* divides evenly, and a report travels once. The ranges remain, as the
member's index, and a query still reads only those that match.

More went away than we had hoped. A batch now has all of a site's hosts, so a host changes range in one step. Lingering,
the group of vacant sites, the porters and the asker's merging of coverage by range all existed to hide that it did not.
The price is that a member's memory follows its shard's hosts whatever the ranges, and a query for a rare host asks every shard.

Two timers went too. A site sends when the last of its hosts has reported, which also takes a second off the ages when
they report together, as ours do. And it asks for no receipt from a member that has just answered a query.

## The wrong guess: scanning is cheap

It had been 3% of an earlier profile, so we first kept rows as decoded structures. The drill, one run each:

| Step | Node cores | Scanning | Near query p99 | Result |
|---|---|---|---|---|
| Porters (80a1cf0) | 19.4 | 1.1 | 3.9 s | Failed; 4,834 false failovers |
| Shards, rows as structures (37af9cf) | 20.9 | 4.5 | 1.2 s | Failed; 78 queries refused |
| Blocks of 64 rows by column; rows passed on as bytes; reports as tables (e6f1d16) | 12.3 | 1.4 | 15 ms | Passed |

The first profile was low because over a third of the queries were being refused. With 500 processes on one machine no row is ever in the
cache, and a row took several misses. A column of 64 values is one short read in sequence, and holds no pointer for the collector.
Encoding a row took 125 ns in a benchmark and about 400 ns in the drill, so benchmarks of this code mislead.

We did not cache compiled queries or answers. The drill repeats twelve queries, so a cache would have measured the drill.

Old and new alternately on one idle machine, three runs each:

| | Passed | Node cores | Near query p99 | Refused in the calm | False failovers |
|---|---|---|---|---|---|
| 7e6adda | 0 of 3 | 19.4, 20.9, 21.0 | 3,990, 2,840, 2,970 ms | 16,953, 689, 1,529 | 4,315, 0, 0 |
| 2929190 | 3 of 3 | 11.1, 12.3, 11.8 | 8.9, 10.4, 9.1 ms | 0 | 0 |

Ownership became cheaper between those commits too, so not all of the difference is search's.

## Overload that feeds itself

Beside the full ownership load on 24 cores, the first sharded version collapsed: 68,000 messages a second for 1,400
queries, and 60,000 new connections. Each remedy for *one* slow node is poison when all are slow. We gave the
simulator late nodes (`TestLatenessDoesNotFeedItself`), and took the remedies out one after another. Over 6 s with waits of up to 400 ms:

| | Messages | Bytes | Pairs of nodes connected |
|---|---|---|---|
| No lateness | 7,200 | 4.7 MB | 640 to 670 |
| At first | 18,400 | 17.9 MB | 1,032 |
| Retries rationed, none when late; no stand-in for a member that is only slow; one relay for each site | 11,200 | 9.9 MB | 704 |
| A slow near query is not widened to all regions | 6,900 | 5.4 MB | 702 |
| A batch is not sent twice to one member | 7,000 | 5.0 MB | 701 |

We had blamed the hedges. As large a part was the query that its own region had not met within 250 ms: it went to
every region, at many times the cost, and 70% of the queries are of that kind.

## Rationing

We assumed that queues and connections of its own would keep search from delaying a renewal. That holds only
while there is CPU for both. The runs below had porters. Most shared their cores with other work, so they show how things
fail, not where the limit is.

| Run | Rationing | Outcome |
|---|---|---|
| 500 nodes, 150,000 hosts, 5,000 queries/s, 24 cores | None | Most leases in doubt, about 1,000 records moved; stopped without a verdict |
| 120 nodes, 20,000 hosts, a flood of 6,000 queries/s, 8 cores | None | 256 false failovers, some before the flood |
| The same | From 15 to 60 ms of the asker's own lateness | 466 false failovers, and one unflagged answer that lacked a site |
| The same | That of its members too | 207 false failovers |
| The same, on another 8 cores | From 8 to 25 ms, leaving out timers that were due at once (chosen) | No doubt and no failover; half the flood refused |
| 150 nodes, 150,000 hosts, 5,000 queries/s, 30 cores | Chosen | Leases lost throughout; stopped without a verdict |
| The same with a tenth of the records and a fifth of the writes; the nodes got under 6 cores | Chosen | No failover; most queries refused or flagged |
| 500 nodes, 150,000 hosts, 5,000 queries/s, 32 quiet cores, nodes without a replica at a low priority (3 runs) | Chosen | 2,319 to 3,453 records moved falsely; half the queries refused. The low priority starved the nodes with search roles, so drills with search no longer set it |
| The same at equal priority, 32 cores shared with a background job | Chosen | No failover; 4,896 queries/s answered and 454 refused |
| The same | From 20 to 45 ms | No failover; 59 refused. Not kept: it still fails, and higher thresholds lost leases above |

A node measures how late its timers run, and rations a share of queries to 16 a second. Askers mostly sleep and
may run on time, so members tell them of their own lateness. The floor was four, under the ten a second that the drill asks of
each node, so any hiccup refused queries. A node below the floor now sets no timer to measure itself. Reports cannot be rationed without hiding hosts.

The unflagged answer was a real hole. That site's reports were being made but had not reached its node for over
2.5 s, so it took its hosts for dead and vouched for an empty batch. [search-ages.md](search-ages.md) has the fix.
