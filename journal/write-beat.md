# Writes on the leader's beat

## The problem

60 nodes with the reference's load for each site used 1.29 cores, and switched context 11,100 times a second: 116 µs for each wake-up. The profile is flat, since every wake-up
starts on cold caches ([calm-cost.md](calm-cost.md)). A site writes every 30 ms, so each write had two wake-ups of its node and one of its leader to itself.

## The design

A leader has a beat of 200 ms with a random phase. Each answer to a frame says how far off the next is. The node takes off its round trip to the leader, and passes the rest on with the
write's result. No clock is shared, and a client that ignores it loses nothing. Periods are 50, 100 and 200 ms, so senders with different ones still meet. The more crowded end chooses.

- Frames are asked for 10 ms before the round. A straggler waits only for the usual window, never for the next beat.
- What the leader held back for its own disk and for the voters with slack leaves with the last beat before it is due. So do its heartbeats.
- A writer that awaits each answer has nothing to gather. Both ends keep to the beat only for a second after two writes have overlapped. The first idea, to wait only
  while a message is in flight, fails once the beat is longer than a round trip: each answer then releases the waiting writes between two beats.

## What says that a machine is busy

The plan was to go by late timers, as all else does. But with many cores a timer is punctual until nearly all are taken, so a beat set by lateness would hold a machine
at the edge of starvation, with nothing left for a failover. The gauge now also takes the share of the node's cores that were at work, once a second. Lateness counts as a full machine, which covers quotas.
The price: a node cannot tell whether the rest is other nodes' work, which the beat lessens, or another program's.

At first the beat began at 55%, and stolen time counted as work. On 60 one-core machines that were a third busy on average, a few passed that mark, and writes took 110 and 207 ms
beyond the round trip at p99. It now begins at 70%, without stolen time. That fleet has not run again.

## What each change gains

Each row is two clusters of 60 nodes at the same moment on four shared cores, with the crowding forced. Compare only within a row. Every pair is listed, and 3% is noise.

| Change | Cells of | Nodes, millicores | Also |
|---|---|---|---|
| No beat → 200 ms | 20 | 1,229 → 780 | A leader 93 → 45, a node with no replica 14.5 → 9.6, controllers 320 → 231 |
| The same | 5 | 1,603 → 995 | |
| 50 → 100 ms | 20 | 882 → 773 | |
| All nodes touch a cell in the same 200 ms, as patient frames; a prototype | 20; 5 | 796 → 762; 967 → 924 | Each touch had been a round |
| The same, with no beat, queries or load of writes | 5 | 618 → 546 | |
| No wake-up for a timeout that was put off | 20; 20; 5 | 810 → 772; 594 → 579; 855 → 851 | Barely above the noise |
| 0.5.0 → permits, shared witnesses, the beat of 200 ms and common touches | 20 | 1,160 → 754 | |

Go only marks a timer that is reset to a later time, so we expected a wake-up at the old one, for every second heartbeat of every follower. Adding another timer makes it tidy up.
A crowded node also looks for late answers while it is awake anyway. We timed the two together, and did not count a follower's wake-ups.

| Beat | Beyond the quorum's round trip, p50 / p99, ms |
|---|---|
| None, alone on its cores; cells of 20 and of 5 | 14.9 / 32; 15.4 / 34 |
| 50 ms | 40 / 71 |
| 100 ms | 66 / 122 |
| 200 ms | 114 / 215 |

## The reference

1,000 nodes on 32 cores, in turn, with `--warmup 5s --calm 8s`. The machine stays crowded, so the beat is 200 ms. **The nodes' time fell by 29%, where the aim was half.**

| | 0.5.0 | `00e58854`, with common touches |
|---|---|---|
| Nodes' cores | 21.0, 21.6, 21.8 | 15.3, 14.9, 15.2 |
| A node with no replica, % of a core | 1.48, 1.56, 1.59 | 1.18, 1.18, 1.19 |
| Calm write at p50, ms | 189, 171, 178 | 210, 214, 213 |
| At p99 | 439, 437, 437 | 331, 336, 332 |
| Write gap at p99, s | 4.49, 3.44, 3.14 | 2.75, 2.82, 2.92 |
| Stall at p99, s | 2.8, 2.3, 2.0 | 4.2, 3.4, 4.1 |
| **False failovers** | 328, 0, 0 | **60,446, 2,600, 2,309** |

To see whether the beat causes those, we ran `38fccb84` without it and with it, three times each. The host withheld much time in four runs: three gave no verdict, and one with the beat had 650 false failovers.
The clean pair had 21,329 without the beat and 3,030 with it, on 21.0 and 16.3 cores. In both they came after the dark region's return, which fills the machine. So they do not need the beat.

We guessed that a machine which the beat has relieved no longer paces the returning voters' catch-up. Pacing it whenever the machine is crowded cured nothing in those runs, and was dropped.
120 and 160 nodes on four cores showed no false failover.

## What is left

A node with no replica still wakes 56 times a second, by one trace:

| Cause | Wake-ups a second |
|---|---|
| Sponsors' answers | 15 |
| Search, reports and the rest | 16 |
| Writes and their answers | 10 |
| Timers | 10 |
| Renewals | 5 |

So no wider beat can reach half. Of the nodes' time, 22% is the scheduler, its monitor and the kernel's switches, 14% the replicas' cores, 6% disks and 4% collection.
[The next attempts](halving-the-calm.md) went after those.

| Not kept, or not built | Why |
|---|---|
| A window of 15 ms between rounds, not 20 | 12 / 27 ms in place of 15 / 33, and 4% more and 2% less time in two runs in turn. It is worth taking, but `TestNodesThatIgnoreTheirStrainStayCollapsed` then recovers in one seed, which we did not trace |
| Fewer allocations | 7.5% of the profile, but no caller has over 0.6% |
| Writing from the sender's goroutine | At most 2% by the profile, and TLS cannot leave a write half done |
| Writing on the renewals' beat | That beat is common to the fleet, so every cell would work at once |

A saturated cell's messages are full already, and it was not tuned. In one pair of `kestrel bench cost --wan` on a busy machine, 0.5.0 and `6fe330a2` made 11,266 and 12,303
single writes a core-second, and 16,091 and 16,469 batched ones. The aim was a third more.
