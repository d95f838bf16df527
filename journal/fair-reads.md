# Reads and watches that cost others little

## The problem

In 0.3.0 a list by owner scanned its whole home on the replica's loop. Each watcher parked its own question and got its own copy of
every change, and gRPC queued whatever clients did not take: 2,000 watchers of one home held 2.7 GB. Gets, lists and watches shared
4,096 places, so one client's watches refused every read on the node.

## On the replica

A query examines at most 4,096 records or events, and charges that to the loop's turn. An owner of fewer records is listed from its
sessions' own indexes. An index by owner and key would have served large owners too, but every grant of a burst would pay for it.
Beside 200 lists by owner a second, in a home of 130,000 records, a neighbour's writes now have a p99 of 10 to 14 ms (6 to 12 once they stop).

## On the node

An answer's size is not known when it is asked for.

| Option | Verdict |
|---|---|
| Count answers once they have come, and refuse past a limit | What 0.3.0 did. The memory is spent by then, and the refusal hits whoever comes next |
| Reserve a whole value for each read | A node of 256 MB would have two gets in flight |
| Reserve little, and ask again for a large value | Every large get pays two round trips |
| Tell the cell what was reserved: much while the client's share is empty, 4 KiB otherwise | Built. Only a crowd's large values are asked for twice |

Shares nest: cell, identity, connection. A flat pool keyed by all three lets many clients of a dead cell fill it. Separate pools for each
let one greedy client fill its cell's. Many connections that read nothing can still fill any pool, so whoever holds nothing always
gets 32 KiB, and after waiting 2 s for more has the nearest hoarders' connections closed.

Watchers share feeds. One feed for each home would pull all of a busy home's values across the world for the watcher of one key, and
a feed whose filter changes needs to know what each of its pages covers. So four prefixes get a feed each, and the rest share the home's.
Each watcher has one message on the node at a time. The 2,000 watchers now peak at 126 to 151 MB.

## The window

A connection may have asked a cell for 512 KiB, and as much again for each 10 ms of distance. I got the distance wrong twice.

- The quickest of the connection's own answers (`9e7c382`) includes the queue that it has made, which then widens its window. Beside 64
  lists a neighbour's median get took 104 ms, in one run.
- The topology's round trips are only a claim, and on a faster network the window was nine times too wide.

It is now the quickest linearizable read of the cell by anybody, under its present leader.

## Pacing

With fair queues, a neighbour on the same node still waited. A profile showed the node spending two cores on one client's gets, a fifth of that in
the collector: the wait was for a processor. So a connection with over 32 gets or watches of one cell is paced to 5,000 gets a second, or 50 MB/s.

Nine nodes and all clients shared four cores of a busy machine, with no delay between them. The figures are a neighbour's writes through
the same node to the same cell, in ms, in three alternating runs of 12 s. Its calm had a median of 3 to 7 and a p99 of 7 to 28, apart from one run's 29 and 77.

| Greedy client | Unpaced (`5f9e305`): p50; p99 | Paced: p50; p99 | Its own rate, unpaced and paced | 0.3.0, one run: p99 (calm's) |
|---|---|---|---|---|
| 2,000 gets at once | 18, 17, 11; 166, 48, 53 | 9, 5, 6; 43, 26, 42 | 11,000 and 4,500 a second | 120 (45) |
| 2,000 watchers | 15, 14, 11; 123, 160, 127 | 10, 4, 5; 137, 126, 90 | 125,000 and 47,000 changes a second | 945 (47) |
| 64 lists with values | 9, 7, 6; 27, 123, 92 | 3, 6, 21; 40, 25, 104 | | 293 (66) |

Pacing brings the median back to about the calm's, and costs the crowd 60%. So it now applies only if another connection has called the node in the last 5 s:
[operation-gaps.md](operation-gaps.md) has the figures. It showed no clear gain for lists, which are left unpaced. No run had a doubt or a failed call.
**The aim of a p99 within twice the calm's is not met** on a network without delay. With about 120 writes in a run, the p99 is the second slowest.
The watchers' slowest moments were unchanged by pacing. I suspected the opening of 2,000 streams at once, and paced that too; one run then gave 73 ms, and 149 ms for another cell.
