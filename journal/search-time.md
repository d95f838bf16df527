# The cost of asking for the time

## The problem

Since 0.5.0 each query asks a node of every other region for the time, so that [a region which froze with its clocks](search-limits.md) gives no old report.
At 15 regions that is 28 messages, where the query itself needs two, and a wide-area round trip where it needs none. Three more faults came from the same waits:
a dark region held up every fleet-wide query for 0.96 s for as long as it lasted, a site that was cut off gave 43% empty answers at first, and a date 3 s ahead cost 5 s.

## Sharing

| Option | Outcome |
|---|---|
| Delete the far witnesses | Five cases give old reports again, unflagged. Kept as a choice: see below |
| A lease of the time, renewed in the background | The stopped clock times it. Rejected on paper |
| A timekeeper whose verdict its neighbours adopt | One that is cut from a region hides that witness from nodes which reach it. Rejected on paper |
| A timekeeper that only passes on who replied | Chosen. The asker's own rules are unchanged, and it asks for itself whichever region is lacking |

A question can be shared only with those that came before it was sent, so the gain depends on the rate. Rounds are 30 ms apart, or a quarter of the longest round trip.
A fixed 30 ms broke a test whose regions are 20 ms apart.

| Queries a second in one region, of 15 (simulated, 20 nodes) | 30 | 340 | 3,300 |
|---|---|---|---|
| Messages for each, with its pull | 23.8 | 6.6 | 3.3 |

Real processes, one run each on two cores of a crowded machine: 15 regions 200 ms apart, with all queries at the six nodes of one. So few nodes flatter the old build, in which each node's own queries shared a question every 10 ms.
At 10 a second the noise was larger than the figure.

| Processor time of all nodes for a query, in ms | 30 a second | 113 | 340 |
|---|---|---|---|
| Before | 2.6 | 1.6 | 1.3 |
| Shared | 3.1 | 1.5 | 0.84 |
| Near clocks, at p50 1.1 ms and p99 6.8 ms | | | 0.48 |

So the aim of 1 ms is met only from some hundreds of queries a second in a region. The median query takes 20 ms longer.

A lone query costs two messages more than before. Only a longer wait could make it cheaper.

What went wrong on the way:

- Allowing a cold timekeeper 200 ms for its connection made slow dials cause more: 798 links against 566. With the node's measured time for a dial it is 590 against 561.
- With every node 2 s late, giving up on the timekeeper made 2,045 links of 1,343. A strained node now tries the second timekeeper first: 1,919. Before sharing it was 2,061 of 1,587.

## Near clocks

Every message carries the fleet's time, so a pull of another machine is a witness already. A node that is a member therefore pulls another before itself.
That left a hole: one frozen machine that thaws cut off would answer from its own copy. So a query that no other machine has answered turns to the far witnesses after all.

In all 243 ways to freeze, restart or spare five nodes, none of 15,394 answers that met the assumption had an old report. Of 8,906 that did not, 603 had. So it is off by default.

## A site that is cut off

Adding the site's own hosts after 200 ms would be quickest. But a site that has just been cut off reads the same as one that has thawed and has yet to hear anyone, so one frozen machine would give old reports.
Waiting for the witnesses takes 5 s. The way between: a report that was made after the query began is from after any earlier freeze, and the site's own hosts make one each second.

| Simulated, 12 sites in turn, 1,800 queries | Empty | The longest |
|---|---|---|
| The first 8 s | None | 1.1 s; 1.3 s with near clocks |
| Later | None | 41 ms |

So "at once" holds only once the cut is 6 s old. Two drafts lost hosts: an ordered query kept the horizon of the stale rows that it had dropped, and totals lacked the site while the node still held its neighbours' last batches.

## A dark region

Relays ask for the time once a second even when nobody searches, so they know within 6 s. They still pull a dark region, but wait only 20 ms longer than for the live ones, and any reply ends the darkness.
A node adopts its timekeeper's word that a region is dark only if a majority replied, and then asks that region itself without waiting.
So its first query after a lull no longer waits 0.9 s for a region that the timekeeper has not reached for 5 s, as that of a busy node never did.

## Flags

With 0.5% of hosts down, 63% of limited answers were flagged. One that has no order and has met its limit now is not, unless its ages are unconfirmed.
A share of hosts that may be silent unflagged would have weakened the promise, so answers carry a census instead. Relays fetch the far sites' sizes every 5 s, since nobody can ask a region that is dark.

## Agents

| Fifty agents with TLS, on a crowded machine; two spans of 10 s | Their node's processor time each second, less 0.6 ms idle |
|---|---|
| A call for each report | 20.6; 18.8 ms |
| One stream, at the same moment on the same cores | 11.6; 12.0 ms |

That is 0.6 where the aim was half. Each report is still answered. Answering only some would save most of the rest, but an agent would take longer to notice a dead node, and its host would expire before it reached a stand-in. Not built.
A stream does not cure [reporters that number no calls](search-limits.md), since they do not use it.
