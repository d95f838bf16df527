# A leader with a slow link stayed, and evicted healthy owners

## The problem

One site's link adds 700 ms each way, and loses nothing. If that site led a cell, 0.5.0 evicted owners at *other* sites for as long as it led:
195 leases in 45 s, with writes of 13.7 s. The leader and the writers' nodes judged one link by different limits. The leader stayed while
probes returned within 3.5 s and any entry committed within 4 s. A write crosses the link four times, and a node calls its own way cut after 3.9 s.

## The rule

A leader that commits three times slower than another voter could, and over 0.5 s, for 1.5 s, gives way (`replica/slowness.go`).

| Question | Choice | Why not the other |
|---|---|---|
| How to measure | Heartbeats echo each other's clocks. A leader also takes the time of its own entries | The log's probes run only at a leader, so no follower would have a figure. Heartbeats alone miss a narrow link with a short queue |
| Stale figures | A round trip grows while no echo comes, and followers stop resting once the leader says that it is slow | Resting followers exchange a heartbeat in 2 s. If all links slowed at once, they would look quick for that long |
| How to hand over | It stops leading and names successors, who stand at once | Raft's transfer waits for a round trip behind the backlog, and is given up after 2 s. At 900 ms it could never end |
| When load is the cause | It remembers its time for a minute. A successor that is as slow, with good round trips, stays | Idle followers always look quick, so five narrow voters would pass the cell round for ever |
| When processors are the cause | Only a follower that has not been strained for 5 s offers itself, and a starved leader waits 2 s more | Without the 2 s, a leader gave way at the start of a [squeeze](../breaking-the-loops.md), to a follower that had yet to feel it |
| During a failover | An offer must not need the slow leader for its majority, and a leader's entries count only after 5 s | In one simulator seed of 4,000, a new leader at 10% loss gave way after 4 s, and the grant missed the 15 s |

## Loss

We expected loss to show in the entries' time. It did not: at 30% the writers' frames are lost too, so few entries are pending, and the leader stayed.
So each gap in a link's last 16 heartbeats, either way, adds 150 ms. Gaps are counted, and not lost heartbeats, because one blip loses five in a row.
That replaced the rule for a leader that *limps*, which needed over half to be lost.

## Figures

The cases `failover/*-leader-*`, one run each. Sixty records are written once a second, so 1.2 s is the calm's longest wait.

| The leader's link | 0.5.0: leases lost; longest wait for a write; the same after 15 s | Now |
|---|---|---|
| 700 ms | 20; 27.8; 27.8 s | 0; 3.5; 1.2 s |
| 2 Mbit/s | 0; 2.8; 2.6 s | 0; 2.6; 1.2 s |
| 20% loss | Not run | 0; 1.9; 1.2 s |
| 30% loss | 0; 5.4; 5.4 s | 0; 2.6; 1.2 s. Before gaps counted: 0; 6.6; 6.6 s, and without *limps* 20; 16; 16 s |
| 65% loss | 0; 2.8; 1.1 s | 0; 1.4; 1.1 s |

## Slow in bouts

`narrow-leader-stops-cell` came to fail in 2 runs of 6. We logged the leader's figures at each tick. Its heartbeats took 0.12 s, and its commits 0.3 to 1.1 s by turns, so it was seldom over 0.5 s for 1.5 s on end.
Between its slow ticks the followers rested, and their offers grew stale.

| Rule | Failed |
|---|---|
| Slow ticks that keep coming for 5 s count as one spell | 5 of 20 |
| So do ticks at which proposals queue, for twice the round trip and 0.25 s. Followers stay awake from 3.5 s on | 0 of 14 |

A strained leader is left to its own rule. In a fleet whose links are all full for over 5 s, more leaders may now give way. That was not measured.

## What remains

- A leader that only stuttered stayed, [until its stalls counted](../slow-sites.md).
- The other reasons to give way stay too: a stalled disk, a log that stands still, clogged connections, a broken link. Each is a time that never ends, and must act even if nobody offers.
- A narrow link looks well once it carries no load. After a minute the leadership may return to it by rank, and leave again.
- Under a checked load, owners were still briefly in doubt 88 times in the 45 s at 700 ms, against 319. That was before a late relay was replaced.
