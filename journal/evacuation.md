# Evacuating a region

## The problem

A model-run study of 0.5.0 drained a region site by site. Its 670 records made 856 moves, since a site that was not drained yet inherited from one that was.
The drained sites went on leading, so switching them off stalled writes for 1.0 to 1.6 s, like a failure (`adoption/drained-region-keeps-leading`).
With three regions a group must keep one voter in the third, and a busy cell's leader moved only to a region with two thirds of the writes.

## What was chosen

| Question | Chosen | Not chosen |
|---|---|---|
| How do all sites leave at once? | One change of the region's map, and one entry in each cell that lists them | One drain for each site, sent together. The leader plans recalls every 100 ms, and the steward repeated missed drains one commit at a time: a minute for 600 sites, by arithmetic |
| Who tells a leader to go? | Its own node's maps. A site in service comes before a drained one in the existing rule, every 5 s | A flag in the desired voters: it needs the parent and a log entry, and only speed depends on it. `Resign`: such a replica never stands, and may be the only one that can |
| Where is "drained" kept? | Beside the topology | In it. Every change of the topology makes search and sponsors work out their roles again |
| Three regions: keep a voter there? | Yes, one. Four of five then work while it is off | Three in one region, whose loss would then lose the majority's disks |
| What does the undoing end? | Only the region's own drain | Every site's: one drained for a bad disk would come back unasked |

A drain used to say "done" at once if a group could not move all its voters. It now waits for those that can move, and for the leaders.

**Queues.** Reading the rule of recalls showed a second way to move twice: the first waiter may be at another drained site. If both queue again, they would pass the record to and fro.
A recall from a drained site now sends such waiters to the back, and none is made for their sake alone. A pooled record whose only waiters are drained passed through them at first:
to skip them would leave a record with a queue and no owner, which the dealing of bundles rules out. Its recall [now names the heir](operators-check-of-0.6.0.md#faults-found).

## What each part gains

`kestrel drill evacuate`, single runs on two cores of a busy machine. The figure is the longest write once the region is off.

| Build | 3 regions | 5 regions |
|---|---|---|
| Leaders leave | 329 ms (p99 290) | 237 ms |
| And no drained voter counts in the nearest quorum | 249 ms (p99 202) | 245 ms |

A leader holds back entries for voters outside its nearest quorum for up to 200 ms, so losing a near one cost that much. With five regions no voter stays, and there is nothing to gain.
The price is that commits already go at the later pace while the region is drained and still on.
Without the leaders' rule the simulator's test fails at its first seed, and without the queues' rule the property test does.

While the drain runs, a write can take about six round trips, in the move of a leader: 0.4 to 0.5 s at 80 ms, and 1.3 s at 200 ms. That was not traced further.

Two runs failed while another program had stalled the machine's disk: 2,431 writes failed in one, and in the other a write took 514 ms after the switch-off. Cells with no voter in the drained region stalled too,
and the second took 90 s to found its cells. The same commands passed later, and are the ones in the manual.

## Safe to stop

A rollout used to wait for "healthy". One stopped application's orphans prevented that, and at 3,000 sites something is always broken. So the question is now about the sites that will stop.
It has two strengths, because an orderly restart hands over its leaders and controllers, and a power switch does not.
A voter counts only if it answers in this very look: its leader takes 0.7 s to miss it, which is enough for a script to stop the next region.

## Retiring a pool

Orphans are freed, not deleted: the values may be all that is left of the application. Cells do not remember the pool, because a standing order would free the records of the next application with that name at its first crash.
So the command must run to its end, and each cell checks again that no controller of the pool is attached.
