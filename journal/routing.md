# Finding an owner from memory

## The problem

An owner was only a name. A front end that wanted to follow owners had to read the whole feed: 168 bytes for each write, or 134 Mbit/s at 100,000 writes a second.
That feed also asks each cell only five times a second, and pauses during a failover, which is when a front end needs it.

## The choices

| Question | Chosen | The other way |
|---|---|---|
| Where is the address? | In the session, and in each of its records' events | A table from names to addresses would make events smaller. But a name can have two sessions, and a front end could hear of an owner before it had the address |
| What tells of changes? | The feed, with a filter at the cell | A stream of its own would have needed its own snapshots, cursors, moves of homes and proofs of being current |
| How soon? | Its query waits on a topic that only changes of owner wake | Asking eagerly, as a watch does, makes the leader send every append at once. Each cell with a router would then lose its batching in the calm |
| What does a router keep? | A hash of the key, the fence, and a handle of the owner | The keys themselves would take about twice the memory |
| And in Python and Java? | The sidecar's router, over its socket | A copy of the logic in each language, and of the table in each process |

A router's two sources are in no order: a read can be ahead of the feed or behind it. So each entry only moves forward, by fence and then by whether that lease has ended.
A read adds no entry, since the feed may already have told of the deletion.

## What it measured

`cases/pools/routers-follow-failover`, with `RECORDS` and `ROUTERS`. Six nodes 80 to 120 ms apart, three controllers, the delay line and all the routers share three cores. A region goes dark, and a third of the records move.
The lag runs from an heir's grant until a router names it, for 50 of those records. Each row is one run.

| Records | Routers | Loading them all | All inherited after | Lag, median | Lag, p99 |
|---|---|---|---|---|---|
| 6,000 | 4 | | | 39 ms | 56 ms |
| 100,000 | 2 | 2.7 s | 1.9 s | 60 ms | 214 ms |
| 100,000 | 100 | 54 s | 1.9 s | 2.6 s | 4.5 s |
| 1,000,000 | 10 | 24 s | 11.6 s | −0.7 s | 4.3 s |
| The same, with an owner in every event | 10 | 26 s | | 0.4 s | 6.3 s |

A negative lag says that the routers were ahead of the heirs, which had 333,000 grants to take in. A router takes 35 to 56 bytes for each record, and answers in 0.3 to 0.6 µs.

**The aim of one round trip holds only while the cores are free.** Both large runs deliver 3.3 million changes, and the hundred routers had theirs 4.5 s after the grants: about 4 µs for each, if that filled the three cores.

Naming the owner once for each run of its grants cut an event from 61 bytes to 33 between cell and node. The two runs of a million differ by that and by other changes, and are too few to show a gain in time.

## A million records and a hundred routers

    RECORDS=1000000 ROUTERS=100 cases/pools/routers-follow-failover bin/kestrel

One run of `ec8df706`, on 32 cores that ran nothing else. It passed. The case used to load two routers at a time at each of two sites, and a first try had not loaded them all after 237 s. It now loads all at once, as it did for this run. At its default size that is the same.

| Measure | Result |
|---|---|
| Loading all routers | 105 s, or 950,000 entries a second |
| The nodes' time for that | 339 core-seconds, or 3.4 µs an entry. Their memory did not grow |
| A router's memory | 55 MB |
| A lookup | 0.42 µs |
| All 333,000 records inherited after | 3.8 s. The nodes had then grown from 3.3 to 6.7 GB |
| From a grant until a router names the heir | **14.4 s at the median, and 19.1 s at p99** |

**We had blamed the three cores, and that was wrong.** This run used 6.5 of its 32 on average, and delivered 1.7 million changes a second, where three cores had delivered 0.7.
So some step is serial. We suspect the cell, which answers each router's feed separately. It was not profiled.

## What is left

Each router has a feed of its own, so a cell answers each separately. Routers on one node could share a query: one commit wakes them all, and they then ask for the same next page. That was not built.
It would not help front ends that are each at a site of their own, for which a region's nodes would have to share.
