# Why a fleet with no fault flagged and refused searches

## The problem

On 500 machines with 3,000 sites, 3.7% of answers were flagged before any fault, and 11% with ten times the records. Some queries were refused, which fails a drill.
The machines lost 8% of their time to their hypervisors, and a few lost 30 to 60%. The drill did not say why an answer was flagged. It now does.

## Reproducing it

`TestAFleetOnHypervisorsFlagsFewAnswers` simulates the same regions, with 15,000 hosts and 1,000 queries a second for 30 s. It pauses six sites at a time, with their hosts.
One machine in 50 loses 30 to 60% of its time, in pauses of log-normal length up to 1.5 s. That shape is our guess: the real pauses were not recorded.

    go test ./internal/lab/searchsim -run Hypervisors -v -fleet -pause 50ms -lag 60ms -seed 1

| | Search p99 | Oldest report | Flagged |
|---|---|---|---|
| The real fleet of 2 million records | 328 ms | 2.7 s | 3.7% |
| Simulated, `-pause 20ms -lag 4ms` | 325 ms | 2.9 s | 4.4% |
| The real fleet of 20 million | 732 ms | 3.9 s | 11% |
| Simulated, `-pause 50ms -lag 60ms`, three seeds | 613 to 649 ms | 3.6 to 4.0 s | 13, 15 and 16% |

We had suspected slow relays and members, since a node that hears of lateness stops hedging. But at least 96% of the flagged answers named a partial site.
A node whose timer ran 0.4 s late marked its site partial for 3 s. One query in seven needs every site, and among 3,000 one had nearly always just been paused.

## The fix

The mark was for a new host whose first report might still be in a socket. Known hosts show their own lateness. A new host can have been reporting only since the
pause began, and is owed a place 5 s after that. So a site now backdates its batches until it has had time to read, exactly as for a known host that is late (`gossip/backlog.go`).
A pause of 1.5 s or more, and any leap of the clock, still mark it partial.

| Time allowed for reading | Flagged, in the harsher fleet | |
|---|---|---|
| 0.7.0 | 13, 15, 16% | |
| Twice the pause | 0.01, 0.54, 1.4% | A slow machine's pauses ran into each other |
| The same, and a porter delivers at once a batch that is about to lapse | 0.01, 0.70, 0.98% | No clear gain: `experiments/hurried-porter.patch` |
| 0.4 s | 0.02, 0.34, 0.18% | Hid a new host behind a run of pauses. The part of a pause before its timer was due had counted as running |
| **0.8 s in which the node is known to have run** | **0.08, 0.20, 0.28%** | Chosen |

In the milder fleet the fix flags none, in one seed. What is left is mostly sites that really were silent for 3 s: a batch is up to 1.35 s old before any pause.
On real processes, with one node paused for 1 s in every 4, 0.7.0 flagged 43 to 72% of answers in three runs, and the fix none (`cases/search/brief-pause-flags-site`).
The fix has not yet run on 500 machines.

## Refusals

A node that had stalled for 250 ms charged each query ten rations or more, of 20 a second. One on a full machine with a late leader charged 40. That left half a query to two a second,
where the calm asks 1.7, and only 16 could wait. A stall that the node had already recovered from was enough to refuse them.

Now every query costs one ration, and strain only decides whether queries beyond the rations wait. There is a place for each that can be served within 8 s.

We took that to be all, since 20 queries cost a hundredth of a core. But with 64 nodes on two cores it adds up: the fleet saved 250 to 400 writes a second, where 0.7.0 saved 750 to 1,100.
So a query still costs all 40 rations while the node's writes have waited over 1.5 s for a starved leader, and no neighbour has time to spare.
One such write counts for 8 s. A calm fleet in which that keeps happening can therefore still refuse a query.
