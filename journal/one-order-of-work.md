# One order of work, and patience for the pressed

## The problem

On [the slice](slices-after-the-cure.md) about one run in four evicted healthy owners, and nobody had traced why. Repair, splitting and balancing each had their own rule for
when to yield, or none. Far past capacity, a write waited 11 s to be refused.

## The evictions

A trace of the register on the slice showed the same thing at each eviction. The session's node had said in its last touch that it was starved, its cell was not, and the sponsors withdrew after a plain TTL.
Three of one machine's six sites were hit within 0.6 s.

Nodes now log which step of a renewal was late. `experiments/slow-machine.py` plays `region-dark` with 32 sites, of which five heirs and their controllers share one core, and a real-time spinner takes 60% of that in bursts.
These are the longest steps on that core in one run of the old rules, which had 102,138 doubts and, by luck, no eviction:

| Step | Longest, s |
|---|---|
| Between two renewals, by the controller's clock | 0.67 |
| The same, as the node read them | 2.74 |
| From there to two sponsors' answers | 2.46 |
| A touch, from any node, to a cell with a voter on that core | 6.66 |

So the node is what stands still. Its first stall, of 1.2 s, came as its first grants did, with no gap before that could have earned it patience.
The drill's controllers run at a priority of -10, so while they write, a node's thread gets about 1% of that core (on paper). No order inside the node can make up for that.

| Cause | Rule now |
|---|---|
| A node asked for patience in advance only if all its neighbours were short too | Any *pressed* node asks. Only telling its clients to stay still needs a shared shortage, and that was what had kept sessions on a sick node |
| It went by its timers alone, so a queue on its link or before its sockets showed nothing | Renewals and their answers are timed too. One slow sponsor does not count |
| A burst brings waits that the calm has not shown | In a failover a pressed node expects waits of 0.2 s |
| A session that had just come got none | It gets its node's at its first renewal |
| A renewal through a quick neighbour took the patience back | Only the node that asked can, for 3 s |

Pressed means short of time, or stalled twice in 5 s, or two of these: a machine over 70% busy, a failover, and a wait in the last 5 to 10 s.
We had left out the stalls at first, taking them to make a node short. On virtual time, one that stood still for 0.25 s in every 0.5 never was, since few of its timers were due in the stalls.

**The price.** A controller or site that dies while pressed is replaced later: by 0.2 s if nothing has waited, and by eight times the longest wait, up to 4.3 s. On a machine with time to spare nothing changes.

Many more of a dark region's sessions now have patience, so its loss must not depend on that. It used to cost them the warning, and up to a period. A sponsor now decides a period ahead and takes that back if the region is heard,
and counts its own region as present. In 200 seeds of `TestNodesThatStallBuyADarkRegionNoTime`, deciding ahead took the median from 2.10 to 1.95 s and the slowest from 3.65 to 3.05 s. The last rule then took that seed under 2.8 s.

### On real machines

With these rules but for the stalls, and with much else changed, the slice evicted nobody in four runs of four, and had 51 to 5,069 doubts. Its detection stayed at 1.51 to 1.57 s.

One run of the grown fleet, on 493 machines, still evicted 1,122 leases, in two other ways:

- In a lost cell, whose commits took 3.3 s, an heir's touch had waited 5.8 s. Twenty sessions were late, and the cell did not count as starved, since its timers were punctual.
  A cell in a burst now waits 3 s more for a session that its sponsors hear, if several nodes are late. Longer would break the 15 s. This has only been tested on the register, so we do not know that 3 s would have been enough.
- In the set-up, one starved node got no touch through to a cell for 9 s. That was not traced.

Right after the fault, hundreds of nodes there also waited 2 to 3.5 s for two sponsors' answers. The twelve that we sampled were all in regions that inherit. That was not traced either.

## The order

Package `core/order` has it. Go runs goroutines as equals, and a thread of low priority would hold up the collector, so the order is kept by holding lower classes back.

| Design for the last class | Why not |
|---|---|
| A node's own windows of time, open a quarter of each second | A job that looks once a second could miss every one |
| Tokens for bytes or processor time | Each job would have to price its steps |
| **Each job waits, and then has a turn** | Chosen. It needs one question before each step, and no word from other nodes |

A failover used to hush checkpoints, compactions and history for 4 s from its warning, and then not for 4 s, whatever was left to do. They now wait while it lasts, on heirs' nodes too, for up to 15 s.

Each class's share of time is not exported: Go has no cheap clock for a goroutine. `kestrel_load_level` says what is left for chores.

## Past capacity

A stream's ramp held a backlog at the node, and its sessions' credit ignored the ramp. So the node took in each write, and refused it when a quarter of its time was left. The library called a lane overloaded only once its backlog had grown by 8 MB, which takes a slow lane half a minute.
Credit now follows the ramp. A lane is also overloaded once its backlog has doubled and stood for 7.5 s, and it then refuses at once what is beyond its credit.

These are single runs of 64 nodes on two cores, for 45 s, with other work on the machine's other cores. That fleet falls behind at 5,000 writes a second, of which it saved 3,600 with twice the records.

| Offered 12,000 a second | Saved a second | Evictions |
|---|---|---|
| Before | 5,040 | 0 |
| With refusals at once | 4,220 | 0 |
| That, and a ramp of 400 KiB for 96 | 5,690 | 0 |

So the rate does not fall far past capacity, and did not before. The change is in how soon a write is refused, and these runs cannot show whether it costs or gains throughput.
**A wider ramp lost again:** at 300 KiB `overload/squeeze` saved 58% of its writes from 10 to 25 s after the squeeze, where 96 KiB saved 86%.

In the squeeze itself that fleet still saves only a tenth of its writes. Its 80 nodes then have one core, and we take their renewals, heartbeats and wake-ups to need nearly all of that.

## Other bursts

These are single runs on four cores. The first three are [the drill of 64 nodes](bugs/power-cut-evicts-owners.md), and the lighter load has 2,500 writes, 250 reads and 70 searches a second.

| Drill | Cores busy in the calm, % | Leases evicted |
|---|---|---|
| `power-cut`, two runs of two builds | About 90 and 95 | **1, and 5,007** |
| `power-cut`, lighter | 75 | **1** |
| `blackout`, lighter | 76 | 0 |
| `overload/burst-collapses-busy-heirs`, with `BUSY=0.9` and a spinner of up to 80% | 69 | 0, with all written after 18 s |

**So a power cut on full machines still evicts.** Every session that we looked at had got no useful touch through for 8 to 26 s, while the restarted nodes filled the cores. The single leases were handoffs to a session that was a stranger in the cell.
The collapse case never reached 85%, even with the larger spinner.

## Adding threads

A change of the number of threads waits for a running collection. A process whose heap has over 16 MB with pointers now widens when the next collection is near, so that a burst finds it wide already.
Keeping every voter wide would cost a fifth of its time. The collection that Go forces every two minutes is not foreseen.

## Not done

- Renewals still have no priority on the processor. A process of their own would need a second connection from every client.
- Touches still wait in their cell's log behind a burst, and datagrams behind bulk data in a link's own queue.
- Search's retries and the streams' still have a budget each, and the client has its six detectors.
