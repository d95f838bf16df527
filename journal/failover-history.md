# Telling operators what happened

## The problem

The page of 0.3.0 compared two looks at each cell's counters. So it dated a failover by when somebody looked, differed from node to
node, and knew neither the controller nor its heirs. Status said "healthy" with 15,529 records unowned, and advised more capacity when
the heirs' certificates were at fault.

## Where the history lives

| Option | Verdict |
|---|---|
| In the leader's memory or log file | The failovers that matter most kill the leader |
| In the region quorum | It fails over at the same moment, and a failover must need only its cell |
| A report that the leader commits afterwards | More entries in the burst, and lost if the leader dies in between |
| In the cell's state, derived from the entries that move the records | Built. Every replica has the same, and snapshots and restarts carry it |

A record points to its episode from when it loses its owner until it has another, so one that finds an heir an hour later is still
counted in its failover. Entries of 0.3.0 leave no history, since replicas replay different ones after an upgrade.
`BenchmarkBurstDeals` (13,000 records, 60 heirs), five alternating runs: 17.4 to 21.0 ms without the history, and 17.0 to 21.2 ms with it.

## Time

A state machine has no clock, so each entry carries its proposer's. Dating only the cell's own commands would have left handoffs
undated. Nothing but the history reads it.

My first version took the silence before an expiry to be the TTL, and so reported exactly 1.6 s for every failover, however long the election took.
The leader now puts the silence that it measured into the expiry. The duration still ends when the last deal is proposed: the
cell cannot know when an heir has received it.

## A dark region

Many controllers of a region dying together may be a bad rollout, and calling that a dark region would mislead. So the expiry also says
whether the leader heard the region's voters. The cells' episodes are joined when they are read, which needs no record shared between cells.

## Why records wait

An exact answer would test every record against every heir's certificate, on the replica's loop, every two seconds while the page is open.
Instead a cell gives the first and last key of each holder and of each pool's waiting records, and the asking node deals those out on paper.
That is exact when one controller's keys fall under one rule, and an estimate when they do not.
