# Shedding at the client

Other work filled the machine's other cores throughout. With it, 80 nodes left two cores no idle time even without ballast, so trials used 64 nodes and a fixed ballast. Each figure is one run.

## Where the time goes in the squeeze

With half of the time taken, a profile showed no one cost. The load and the router kept 40% of the rest. A leader's replica had 6% of its own process's time, against 25% before.

| Of a node without a replica | Share |
|---|---|
| Serving calls, mostly reads and searches, with their stacks | A quarter |
| Go's monitor thread | 13% |
| Collections | 8% |
| Dials | 6% |
| Search's loop | 5% |

The fleet took 307 reads a second and answered 48. The others waited behind their node's ramp until their time was up, and had by then cost nearly all that a read does.

## Trials

| Change | % saved in the squeeze |
|---|---|
| None | 13 |
| Three times the least ramp | 11 |
| That, and rarer collections; or no gossip; or long time slices without preemption | 14; 15; 27 |
| One read at a time, once a swamped node has answered one late | 14 |
| One read at a time as soon as the node is swamped, with three times the ramp | 29, 31, 47. The second evicted an owner |
| That, and at most three searches; and rarer collections and no gossip; and long slices | 42; 47; 54 |
| One read at a time once none has been answered promptly for 1.5 s, with three times the ramp | 43, 39 |
| That, and at most three searches; also with the old ramp | 30, 18; 21 |
| **The same rule for reads, with twice the ramp** | 37 |

Neither half gains alone. The ramp lets 35 writes through in a round trip of about 6 s, and a wider one is of use only once reads leave some time. We kept the narrower, since a ramp of 192 KiB [once failed to recover](asking-once.md#the-squeeze).
`experiments/swamped-shedding.patch` has the switches. In all these runs a read kept its turn until it ended. One of a stopped cell could so hold up all others, and a turn now lasts 1.5 s at most.

**The gain did not show in the case itself,** which began above its fleet's capacity: it saved 21, 9 and 13%, and all of its writes from 10 s afterwards, with no eviction. The old build was not run beside those.
A run at that size with fixed steps saved 59% while a fifth was taken, and 18% while half was. Both miss their targets.

## Scouts

A session at a neighbour reads from its first node once a second, and less often if that is late. But one that served reads and confirmed late got an opening and ten renewals after every third read: 2.8 calls a second.
The session now rests after such a trial, and makes one. A blocked node's sessions still look for another, which we take to be the fifth of the reads above that the load did not offer.

## Gossip keeps its own measure

| `TestLatenessDoesNotFeedItself` with 2 s of lag | Links; about 2,010 are allowed |
|---|---|
| Its own measure | 1,919 |
| The node's gauge, fed twice a second | 2,337 |
| Fed by search's timer too | 2,172 |

Gossip's own notices an overdue timer at the first message that it reads. To give the gauge that, search's loop would have to report to it, and a flood of queries could then make a node pass for starved.
`experiments/gossip-on-the-gauge.patch` has the attempt, in which only the simulator reports search's timer.

## The 320 nodes

[The drill](bugs/mass-false-failovers.md) on eight cores, which it fills in its calm. Every run is listed.

| Build | Calm write p99, s | Searches refused in the calm | Longest grant gap, s | False failovers |
|---|---|---|---|---|
| `066ecc0c`, beside a drill that filled all cores | Collapsed, and was stopped | | Over 40 | |
| The same, alone | 1.2 | 44 | 6.4 | 0 |
| `db801269`, which postpones searches | 1.7 | 67 | 7.6 | 0 |
| That, serving all postponed searches; two runs | 3.1; 5.2 | 15; 393 | **17.9; 19.8** | 0; **1** |
| With [the swamped cell's fix](bugs/swamped-cell-keeps-dead-owner.md), five in a row | 2.7; 2.6; 1.7; 1.9; 3.1 | 680; 282; 101; 385; 1,886 | 10.2; 11.3; 9.2; 6.6, but **one record over 15**; 7.2 | **1**; 0; 0; 0; 0 |
| 0.5.0, cut off at 230 s before its check | It did not collapse, but fell to a third of its writes after the return | | Under 13 | |
| 0.5.0 again, stopped before its check | It fell to a sixth, and a voter was not ready three minutes after the return | | | |

No run passed.

Serving a postponed query after its 8 s, unless writes fail too, was meant to end the refusals. It shed nothing, and the calm got worse: `experiments/serve-late-queries.patch`.

Two faults are left. A session that is handed a record in a cell where it is a stranger has 4 s for its first touch, and a starved cell can take longer; we read the single false failovers so.
And a voter that is replaying its log after a snapshot proposes expiries for whole cells. Later touches void them all.
