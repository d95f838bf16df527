# One bad site, in each role

## The drills

`slow-sites` (700 ms each way), `narrow-sites` (1 Mbit/s), `lossy-sites` (30%), `starved-sites` (0.3% of a core) and `stuttering-sites` (stopped for 0.5 s in every 1.1)
afflict seven roles in turn, for 14 s each. From 3 s on, no other site may be in doubt, and each one's p99 should be within twice its calm's.

In the first run of each, no other site lost a lease, failed a call or was in doubt after 3 s. The worst p99, as a multiple of the calm's:

| Role | Slow | Narrow | Lossy | Starved | Stuttering |
|---|---|---|---|---|---|
| The six that do not lead a cell | 1.5 | 1.5 | 1.9 | 2.3 | 3.2 |
| A cell's leader | 7.0 | 2.6 | 6.0 | 2.0 | 5.1 |

Those runs had the first two rules below. They also timed inherited records, whose homes may be in another region; the drills no longer do.
`late-answers` adds 400 ms to every round trip between regions. The nodes then sent 0.77 times the calm's messages, in one run.

Later runs had a lighter load and 3 s to measure, two at a time on two cores. Four drills stayed within 2.01 in every role, and `late-answers` sent 1.07 times the calm's.
A last pair reached 2.9 and 4.0 for a starved or stuttering leader, and 3.2 for other roles. We did not trace that.

## The rule: only a voter that could do no better waits

A leader that said it was starved got 4 s more from everyone, so one with 0.3% of a core could stop its cell for 12 to 18 s.

| Change | What it gained |
|---|---|
| A voter with time to spare gives a silent leader no patience | `failover/starved-leader-stops-cell`: 2.5 s, one run |
| A starved leader counts its stalls as part of a commit, from the first of them | A stutterer gives way after 2 to 3 s. It had stayed for good |
| Only the leader's starvation slows the callers, and a new leader starts afresh | A stuttering *follower* had put its whole cell's writes on a pace of 300 ms: the 3.2 above |
| Successors stand by rank, once they have shared the log's tail | The longest log had won, in another region, and 5 s later came a second change. The neighbour now won three runs of four, against one of four |
| Followers always say what they could do, and a long round trip counts from its start | Not measured apart |

### What failed

Punctual timers do not show that a follower could lead. On 160 nodes that filled four cores, the first two changes caused 15 hand-overs between live voters in 85 s.
A fair scheduler gives a follower its 2% on time, and denies a leader its 6%. So a voter has no time to spare while its machine is over 90% busy.
Followers that lagged offered themselves too, we think because a paced log leaves them little to do. With both barred, and the write beat, the same drill had no such hand-over.

At first a leader took such a voter's offer only if its own round trips were long. With busy loops on every core, `failover/narrow-leader-stops-cell` then failed three runs of three.
It now declines only while it is strained itself, and passed three of three.

## The gap on a full machine

We had blamed the ramps for a gap of 7 s. First writes pass them. Half of that drill, 160 nodes on four cores, one run each, at p99:

| Build | Election | Expiry | Values | First write |
|---|---|---|---|---|
| Permits | 1.22 s | 1.62 s | 3.86 s | 4.32 s |
| With the write beat, the rules above and other changes | 1.34 s | 1.51 s | 2.39 s | 3.00 s |

So the time goes into the burst. We did not run the 320 nodes again, nor switch the ramps off.

## What remains

- A leader's slow, narrow or lossy link holds its cell's writes up for 3 to 5 s, which misses the 3 s. Its word that it gives way crosses that link too.
  Followers could decide by themselves, which by arithmetic gains 1.3 s. A link that keeps commits under 0.5 s deposes nobody.
- In one run of `memory-cap`, on two cores and a busy disk, no node was killed. But a restarted voter copied 300 MB in 73 s while 5 MB a second were written, began again, and was not ready after 3 minutes.

## An election that needs a slow disk

`failover/one-slow-disk-delays-failover` passed two runs of four: each new term queued another sync of 2.5 s at the voter that the majority needed.
Allowing two syncs for every attempt passed four of four, but also put off the second candidate's turn, and `TestOnSlowDisksABenchPutsOffNoFailover` failed.
One sync from the second attempt on passed three of five. Now nobody stands within two such syncs of a term's start. That passed six of six.
