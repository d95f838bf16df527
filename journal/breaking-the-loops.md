# Breaking the loops that kept a full fleet collapsed

## The problem

`cases/overload/squeeze` runs 80 nodes on two cores, which they fill, and takes half of the time away for 15 s. From 10 to 25 s after that,
0.5.0 saved 1 and 11% of its writes in two runs. It also collapsed once with no trigger.

No one thing burns the processor. A leader needs about 6% of a core and a plain node 1.2%. Lateness makes every node do a little more, so a leader gets
under 3%, is late, refuses work and is replaced, and each of those is more work for all.

## The rules

| Loop | Rule | Where |
|---|---|---|
| Several parts measured starvation, and word of it travelled in the long queues | One gauge of the process's own late wake-ups | `core/strain` |
| Followers stopped naming a late leader after 1.1 s and refused reads, so callers tried them all | They hear it, name it and hold reads for as long as they would not replace it | `replica.named`, `ownDelay` |
| Each late query was repeated | A retry that only lateness causes comes from the budget for dials, and success gives it back | `stream/remedies.go` |
| A new or starved leader got every backlog at once | Writes and reads ramp up from 48 KiB or one read. What cannot meet its deadline ends at its node | `stream/ramp.go` |
| Sessions fled to nodes that were as slow | They leave only for a prompt neighbour, or after 5 s of silence | `client/renew.go`, `stall.go` |
| A starved node called its ways cut, and voters believed it | It calls them slow | `gateway/reach.go` |
| Search's ration was 12 times the load | A query costs more, the longer the node stalls | `node/search/api.go` |

## Step by step

Each row includes those above it. Each pair is one run: the % of writes saved in the first and second 5 s after the squeeze, and then the case's figure.
Other work filled the rest of the machine, and a calm node waited for a core from 24 to 102% of the time. **That noise is larger than most steps.**

| Build | Runs |
|---|---|
| 0.5.0 | 0/0: 1. 0/0: 11 |
| Eight rough prototypes, which gave up the 15 s | 239/100: 95. 37/129: 99 |
| The gauge, the queue, the budget, the ramp for writes, search | 9/220: 99 |
| A slow leader gives way | 5/46: 100, **one eviction** |
| Sessions stay | 77/245: 100, **one eviction**. 45/163: 100. 2/30: 86 |
| A starved node calls nothing cut | 0/9: 88. 0/1: **58** |
| The gauge outlasts a stall, and stalled voters wait longer | 0/2: **56**. 1/4: **one eviction** |
| The ramp for reads; a dial in 4 s while starved | 140/142: 96. 67/156: 99. 0/1: **55** |
| Loss counts as slowness | 0/49: 99. 0/0: **12**. 1/107: 98 |
| The same, five in a row through the case's own build (`85ad7c2f`) | 0/38: 99. 52/161: 98. 20/125: 100. 1/54: 100. 70/141: 99 |
| Five more in a row (`e9bc971e`) | 15/145: 100. 78/198: 99. 1/16: 90. 4/166: 97. 2/17: 99 |

So the last four rows pass 14 runs of 16, with no eviction. The two that failed ran beside builds and other cases. They were climbing when they ended.

One rule taken out of the final build, one run each:

| Without | Run | Without | Run |
|---|---|---|---|
| Nothing | 0/8: 81 | The caller's own gauge | 0/63: 99 |
| The budget | 0/6: **68** | The ramp for writes | 1/43: 99 |
| The queue | 3/26: 85 | Stalled voters' longer wait | 19/193: 91 |
| The ramp for reads | Did not serve its load before the squeeze, twice | Sessions that stay | 55/208: 97 |
| | | Shedding search | 155/135: 99 |

Only the budget and the ramp for reads show by themselves. The others overlap, or gain less than the noise: once leaders stop refusing, few sessions have cause to move.

## What we found on the way

- **A leader's one step can take 12 s.** It had ten messages to handle. Its process gets 8 ms of processor a second, and Go preempts by the wall clock, so each time that the
  kernel takes the core, the replica goes to the back of 300 goroutines. That silence is what still causes elections.
- **The gauge took such a stall for a recovery**, as the voter's old one does: debt was forgiven by the clock. The node then also narrowed to one thread.
- **Reads, not writes, kept a new leader down.** Only its 20 sites write to it, but all 80 read from it, and each brings a handshake. Answering them was 45% of its replica's time.
- **Most moves came from the client's stall probe**, which a starved node cannot answer in 2.4 s. It now gets one long try, within the same bound.

## What failed

- Go's monitor thread is 18% of a starved node's time. We raised every thread's timer slack to 15 ms while starved. That needs a stop of the world, and leaders
  then ticked 7 times in 15 s, where they had 34 to 45. Later runs without it were as bad, so it may only have been useless.
- A heartbeat that tells starved followers of the leader's longest stall passed four runs of four (97 to 100), on a quieter machine. That shows no gain, and it is one more excuse, so it is not in.

## The 15 s

In the simulator every node stalls and then runs for 0.5 s, and the leader and an owner die together. Seconds until the waiter has the grant:

| Stall | 0.3 s | 0.7 s | 1.2 s | 1.6 s | 2.5 s |
|---|---|---|---|---|---|
| 0.5.0 | 6.3 | 11.7 | 13.8 | Over 60 | Over 60 |
| Now | 6.3 | 11.7 | 13.8 | 17.0 | Over 60 |

The voters' clocks decide this, since they stop while a voter is out of touch. The wait for the leader does not: the figures are the same without the longer one.

## Not done

- The decline is not proportional: 2 to 13% of writes are saved during the squeeze. The load and the router take 40% of what is left, and plain nodes alone would fill the rest.
- Search's gossip still samples its own timers. They show a flood in its own loop, which the gauge must not count.
- Doubt still visits every lease, since the API gives each lease an event. Delivering them was under 1% of a profile of the recovery.
- A client's read that has used half of its time still goes to a second node, and a late session still renews through a neighbour as well.

## In turn with 0.5.0

Each pair ran on a machine of 32 cores that ran nothing else, three times each, 0.5.0 first. **The cure shows in `squeeze`, and no gain shows in the gap or the doubts.**

The reference drill, against `fa8c14ff`. In the first pair the host withheld much time: 18% as much as it gave 0.5.0, and 9% for the other.

| Build | Verdict | Write gap p99, s | Stall p99, s | Doubts, millions | Nodes' cores in the calm |
|---|---|---|---|---|---|
| 0.5.0 | Stopped at 230 s; passed; passed | -; 2.92; 3.22 | -; 2.7; 2.3 | -; 2.3; 1.3 | -; 19.9; 20.7 |
| Changed | Passed three times | 2.94; 3.12; 2.91 | 8.6; 3.4; 2.8 | 14.1; 1.6; 3.8 | 20.7; 19.9; 21.3 |

The [320-node drill](bugs/mass-false-failovers.md) on eight cores, against `4ac33b6e`. A limit of 150 s was too short, and stopped two runs of each before their verdict.

| Build | Heirs had written every record after, s | Longest spell under half of the offered writes | Third run |
|---|---|---|---|
| 0.5.0 | 10.1; 15.3; 4.5 | 70 s; 5 s; none | Passed: gap 4.3 s, 635,000 doubts |
| Changed | 9.3; not seen within 16; 7.3 | None | Passed: gap 7.05 s, 218,000 doubts |

So throughput no longer collapses there, but **a failover on a full machine may have become slower**. The guess is the ramps, which start a new leader small just as the burst comes. It has not been traced.

`squeeze` ran five more times at `4ac33b6e`, beside other work. The first failed, with 57% saved. The others saved 99, 100, 100 and 88%, and none evicted.
