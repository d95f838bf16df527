# Asking a late node once

Other work filled the machine throughout, and **its noise is as large as most steps**. Each figure is one run.

## A hundred controllers a site

[That drill](grown-fleet.md#a-hundred-controllers-a-site) collapsed on three cores, this time already while it acquired its records. We counted clients' calls by method, and found these loops.

| Loop | Now |
|---|---|
| A visit to a neighbour timed out after 0.6 s and began again at the next, even once the own node had answered | It has no deadline, and is made only at a late renewal |
| A session moved after 5 s of silence, and every 10 s without a confirmation, to a node that was no better | Another node must have done better |
| A moving session sent two lone renewals each period | One is under way at each node |
| Each probe made the node ping a cell | It names a service that no node has |
| Each guest made the node plan all its sessions again, once for each cell | Only that one is planned, once |
| Renewals took most of the cores, and nothing could shed them | On a full machine a node passes on the patience that it has asked of the sponsors. The client waits that long before a visit, and renews half as often |
| Every session of a blocked node read through all its neighbours | On a full machine four look at a time, and the rest are told once one has left |

The first four are one rule: a late node is asked once, and waited for. It replaces the visits' deadlines and pauses, and the [refusal of guests](swamped.md), which only sent them on to the next node.

| Build | Openings a second | Lone renewals | Moves | Outcome |
|---|---|---|---|---|
| Before | 220 to 430 | 100 to 400 | 14 to 33 | Gave up at 44,000 records |
| The first four | 57 to 146 | 0 to 9 | 0 to 6 | Acquired all and failed over. Saved a quarter of its writes 15 s after the return |
| The same, with 30,000 records and 20 s of calm | | | | Fell to half in the calm |
| With the next two | 9 to 170 | | | Saved all in the calm and after the return. The failover took 15.6 s, beside 1,600 reads a second from scouts |
| All of this page, at full size | Up to 250 | | | **Passed**, and saved all from 5 s after the return. The gap was 6.7 s. 935 writes failed, and there were 320,000 doubts |

## The squeeze

With those rules, `cases/overload/squeeze` recovered in four runs of four, and on a later build in one of four. Those runs stayed near 60%, with few leases in doubt.

A stream was held to 48 KiB for as long as answers took over 1.5 s. That is 35 writes, and a site offers 33 a second. On a full machine an answer takes that long however little is asked, so the backlog never ended.
Meanwhile the nodes without a replica were punctual, shed nothing, and used more than in the calm: 1.4% of a core each, against 1.3%. Leaders got 3% where they need 5.

| Step | % saved from 10 to 25 s afterwards |
|---|---|
| Six threads for a swamped voter | 76, 100, 60, 70 |
| Two threads, and 192 KiB in place of 48 | 68 |
| And a node sheds search while its writes wait for a starved leader | 99, 100, **42**. Leaders then spent 10 s on writes that had expired |
| 48 KiB again, but a stream in its ramp may grow while answers take under 3 s. A waiting write needs three answers' time left | 100, 99, 99, 93, 97 |
| The same with six threads, as it is now | 100, 100, 100, 100, 91. Five more: 100, 99, 100, 99, 91 |

The case fits its ballast to the machine. With a fixed 8%, which left nodes waiting for a core 34 to 116% of the time, a build between the third and the fourth row saved 38, 72, 88 and 99%.

### While half is taken

The target is 25% of the writes. The last two rows above saved 3, 7, 7, 10 and 4%, and 7, 21, 40, 25, 8, 8, 18, 12, 16 and 6%. **So it is met only now and then.**
The load and the router keep 40% of what is left. A write then passes some 15 goroutines, and by arithmetic each waits 0.3 to 0.7 s for a core. These were rough switches, for swamped nodes only:

| | % saved |
|---|---|
| None | 2, 4, 6 |
| Six threads for voters; sixteen | 17, 11; 13 |
| Six, and no searches or reads | 12 |
| Six, and eight times the ramp; also with rarer collections | 17; 8 |
| Six, rarer collections, and a timer slack of 0.2 s for Go's monitor thread, which needs a privilege | 19, 20 |
| The same with no searches, gossip or reads, at a quicker moment of the machine; with two threads | 36; 11 |
| Six, and slices of 100 ms for all threads; for the monitor; for nodes without a cell | 6; 18; 11 |
| Those three with eight times the ramp | 10; 13; 26 |

Only the threads are kept; `experiments/swamped-scheduling.patch` has the switches for the scheduler and the ramp. The monitor is a sixth of a starved node's time, and is the next thing to try.

### The excuse for swamped cells stays

Without it, one run of three evicted a healthy owner. A follower proposed the expiry, 1.5 s after an election at the end of the squeeze.

With it, `starved-fleet-keeps-cut-owner` took 25 and 26 s on cores that spinners filled, which was until they stopped, and 11 s without it. That cell saves all other touches in time.
So the excuse now holds only while the cell sees touches late: most are missing, or one has lately come over 5 s after the last. Four such runs took 11.0 to 11.6 s, and five of `squeeze` evicted nobody.
Counting lateness from when a touch is due, and for 20 s, left three runs of four at 22 s.

## What an attachment costs

A profile of 200 sessions in about 12 cells each showed no one cost. Some fifteen loops visited every attachment at every renewal, each with a cold cache.

| Before | Now |
|---|---|
| The holder weighed a touch for every link, at each renewal and each answer | A cell rests until a permit is due or one of its links changes |
| Every sponsor's answer had every link looked at | Only those whose supports may have advanced |
| The node went through a session's cells eight times for each renewal | With over eight cells, once a second unless something waits |
| It answered once for each set of sponsors | With over eight cells, once for each renewal |
| A client had a timer for each cell | One |

The rests gave the same traces in 60 seeds of the simulator, before touches between renewals were limited to the cells that have changed.
`BenchmarkAttachment` fell from 2.6 to 1.0 µs a second, and `BenchmarkScatteredArrival` from 2.2 to 0.15 ms. Side by side, that fleet's nodes used 0.65 of a core where they had used 0.79.
That includes other work of the same hour, on the cells' judging and the third sponsor. An attempt to measure what remains, against a fleet with nothing scattered, drowned in noise.

One confirmation for all cells with the same supports would take the rest of the loops out. Each cell's own would say for how long its permit lasts, so that no order between the two is needed.
We did not build it: by the profile it would gain a tenth of the old cost, and it changes the rule by which an owner believes. Surveys still visit every session of a cell, which costs more.

## One bad site

`slow-sites`, `stuttering-sites` and `starved-sites` kept bystanders within 1.83, 1.47 and 1.49 times the calm's p99. They shared two cores, so the write beat had widened that p99 to 0.3 to 0.4 s.

`late-answers` sent 0.84 times the calm's messages. `overload` saved 90, 86 and 100% of its peak, with bystanders at 2.4 to 2.8 times their p99.

Those two had first shared two cores with some cases. `late-answers` then had 4,000 doubts, `overload` saved 47% in one step, and `clients/orderly-stop-of-crowded-node` failed, with 246 of 1,000 leases not resumed.
That was not traced. Alone it passed on four cores and on two.

`memory-cap` failed on two cores and a busy disk. Two restarted voters took over 30 s for a copy, and had not caught up 40 s later. Their starved leader then gave way, and the next had kept no log for them, so they [began again](bugs/new-leader-restarts-copy.md).
