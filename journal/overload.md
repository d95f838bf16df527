# Staying up when the machine is full

## The problem

With 1,000 nodes on 32 cores the system did not slow down; it collapsed, and stayed collapsed.
Throughput fell from 30,000 writes a second to nothing while every core was busy, and healthy owners
were evicted. No fence was ever broken. Each collapse turned out to be a different loop in which
lateness creates work. Counting messages by kind found them; profiles, which were flat, did not.

| Loop | How we knew | Fix |
|---|---|---|
| A late answer made each caller ping all five voters, and try each through a *random* neighbour: two new handshakes a time | 300 nodes made 4,600 handshakes a second and 2,000 writes | Ping the slow voter first, then one follower. Detours wait a second and use the same six sites |
| Relays, the busiest small nodes, starved first; every site then renewed directly | 73,000 renewal datagrams a second, 50,000 of them digests split to fit | One datagram for each voter ([renewal-traffic.md](renewal-traffic.md)); keys to the site's own cell agreed in advance |
| Every late command was sent again, and each copy is a log entry | 154 MB/s of requests for 33 MB/s of writes | Only a cell's oldest command is repeated, until a repeat is seen to help |
| When a command's earliest operation timed out, the rest were sent again, once for each | 60 MB/s of requests for 10 MB/s of writes | Operations due within a second of each other end together. Since replaced: [the command goes on](impatient-writers.md) |
| Pings queue behind a page of grants or a large command, so a busy replica seemed dead and the burst was repeated up to five times | By reading, after a failover on separate machines did not drain. The fix has not been run there | Large requests are repeated early only if the other replicas also miss that one |
| Nothing made callers slow down | Latency grew to the 14 s deadline | Commands are spaced by two thirds of how overdue the oldest is, so a slow cell gets fewer and fuller ones |

## What failed first

Giving a silent leader 1.5 s rather than 0.3 s before going round it also cut the copies, but a fault
test requires a broken link to the leader to be passed within a second. We took the change back.

## That was not enough

With those fixes, and with the drill lowering the priority of the nodes that held no replica, the reference run
still passed only once in two on our own machine, and never on a fresh one. We had blamed the fresh machines'
untouched memory. It does cost 3 core-seconds a gigabyte, but later runs on the same machines failed too. They
were simply an older processor, about a third slower.

So we made our own machine as slow on purpose, by giving the run fewer of its 32 cores. Unhurried, it uses about 29.

    taskset -c 0-17 kestrel drill region-dark --regions 5 --sites 200 --records 650000 --writes 33000

Each row is one run, with other work on the remaining cores, and includes the rows above it.

| Change | Cores | What happened |
|---|---|---|
| None (`7e6adda`) | 14 | 52,000 records moved wrongly, and writes fell to 660 a second |
| A voter that keeps running late waits longer (`bd7f746`), at equal priorities | 14 | 2,000 moved wrongly. Writes still fell to none: 65 MB/s of requests for 4 MB/s of writes, and a sixth of the voters' time in handshakes |
| A caller's timeouts grow with its group's lag (`da512bc`) | 18 | Writes held at 33,000 a second, and 7,900 records moved wrongly. With the small nodes' priority lowered, 34,000 did |
| The client gathers writes while they queue (`61413b3`) | 18 | Passed, with a gap of 7.0 s and 540,000 doubts |
| The same, needing a queue that has stood for 250 ms | 18 | Two owners evicted, and doubts that never ended. Both were the controllers at relays |
| A relay reads its backlog before it sends (`b7243ac`) | 18 | No eviction, and almost no doubts. The gap was 12 s |
| The same | 20 | Gaps of 6.6 to 9.4 s in four runs. In the one that we read, five of the ten new leaders were voted out in mid-burst |
| Committed entries are applied a megabyte or one deal at a time (`fdcaa20`) | 20 | 5.2 s, and one such election |

**Why the client had to take part.** More than half of the calm's cost is at the edge: each write wakes the controller
twice and its node twice. Those processes are small, so the kernel always runs them at once and they never feel the
overload. Only voters and relays starve. Spacing commands at the node could not free the cores that the edge was using.

**Why a relay fell behind for ever.** It answered every renewal and sent every digest on time, however old the datagram
in its hand. At a twentieth of a core that leaves nothing for reading, so its socket filled, and its own site's answers
waited in the same queue. Now a late relay answers each site once for all that it has read, and its cycle simply stretches.

## With search, on the slower machine

Without search the slower machine now passed three runs of three (`8f7372f`: 5.6, 3.9 and 5.8 s). With it, `7e6adda` fell to
no writes at all three times, and `3c09fda` kept writing but had 6,278, 55,098 and 21,848 false failovers. A starved node
never uses enough of a core to look busy, so it stayed on one thread, where its renewals wait their turn behind search. It now
takes its other threads when its own timer is served 100 ms late. Alternating, with the host withholding time in most runs:

| | Records wrongly moved | Doubts | Write gap p99, s |
|---|---|---|---|
| Before (`af88922`) | About 60,000; 1,300; about 50,000 | No verdict; 865,000; no verdict | 6.3 in the one that ended |
| After (`58fc133`) | 1,300; none; 1,944 | 226,000; 273,000; 294,000 | 6.5; 7.9; 9.9 |

On our own machine the same workload took 2.60, 2.59 and 2.85 s before it, and 3.10, 2.81 and 2.88 s after, in runs that did
not alternate and had a small drill beside them.

We kept it for the evictions, though the gap may be worse. It is not a cure. Search's members are chosen by a hash that
knows nothing of voters or relays, so one node can have two heavy roles. We suspect that of the evictions that remain, and
did not confirm it. Renewals in a process of their own would be the real fix.

## Who is evicted now

With roles on different sites, we logged every gap between two renewals on a machine that was too small. The late step was always the node's
reading of its own controller's renewal. In a gap of a second the whole process had run for 9 to 24 ms, mostly on one thread. Nothing in it was stuck.

So we kept a node that had once been starved on all its threads for 30 s, not 3 (`3754fcb`). Alternating on the slower machine:

| | Records wrongly moved | Write gap p99, s |
|---|---|---|
| 3 s (`c6793eb`) | 2,370; 650; 0; 1,755; 650 | 4.5; 3.9; 4.1; 4.7; 5.5 |
| 30 s | 0; 208; 0; 650; 1,300 | 7.1; 5.8; 4.5; 6.7; 6.0 |

It cured nothing and lengthened the gap, so it went. A node with 2% of a core is as good as hung, and its controller should know a second one.

Those runs also showed calm writes that took 8 to 15 s, which we blamed on carried appends and looked for at length. Where we listed the slowest writes,
no healthy region's was from the calm. The checker counts a write as calm if it was due 0.5 s before the fault, so they must be the dark region's own,
slow enough to be caught by it.

## One machine, two speeds

The reference workload gave very different answers on one machine within three hours. We first suspected our own changes, so we ran the first
build again: it had become as bad.

| Minute | Build | Beside it | Write gap p99, s | Records wrongly moved |
|---|---|---|---|---|
| 0 | `f448489` | Nothing | 2.8 | 0 |
| 72 to 82 | `d275aa2` | A soak test, on about two cores | 3.6; 3.8 | 0; 43,080 |
| | The same without search | The same | 3.3; 4.6 | 0; 17,550 |
| 85 | `d275aa2` | Nothing | 15.1 | 41,302 |
| 88 | `f448489` | Nothing | 11.6 | 57,421 |
| 147 | `de6a5af` | Nothing | 5.3; 6.3 | 0; 0 |

A fifth run beside the soak was interrupted. So was that soak, after ten minutes, in which it had lost one healthy session; on cores of its own it
then passed. We take the change for the host's other tenants, who withheld 8 to 69 core-seconds of the last four runs, but cannot see them.

## What failed later

- **Lower priority for small nodes was a mistake.** It moved the starvation from voters to the sites, whose renewals
  nobody can excuse. On fresh machines, alternating, the run with it (`61413b3`) had 35,000 and 91,000 false failovers
  and once no verdict. The run without (`a473c80`) had 650, 5,226 and none. The drill no longer does it.
- **A voter that raises its own priority for a failover** (`084ccc0`) cut the gap on 18 cores from 12 s to 5.1 s, and starved
  other nodes into at least ten evictions. An unheard owner raises more priorities, so it feeds itself.
- **Pacing on the last three messages** reacted sooner, but one lost packet delays three in a row. At 1% loss it raised a
  write's time beyond the round trip from 21 to 28 ms at the median, and from 114 to 170 ms at p99. Waiting for a queue that has
  stood for 250 ms gives 21 and 129 ms.
- **Holding writes back with nothing in flight** gained nothing (7.6 s against 7.9 s), and would slow a lone writer.
- **Spacing a leader's rounds while its commits queue** (`48d521d`) gave 5.4 and 3.7 s on 20 cores, against 4.0 and 4.1 s without.
- **`SCHED_BATCH` for every process** gave 3.39 s against 3.08 s on 24 cores.
- We planned to split a region's cells between two successors. The voter that decides commits always has the longest log,
  so it would win the election and then have to hand over, which costs 2.5 round trips. With a machine for every fifty sites
  the one successor had room ([scaling-out.md](scaling-out.md)), and we did not build it.

## What is still the drill's doing

Its set-up starts three controllers at a time in each load process. A start costs a node about 40 handshakes, which is
nothing on its own machine and ten seconds of this one for a thousand at once. So the drill does not test a start-up
stampede. Its load processes run at a higher priority, and on up to four threads, since each stands for fifty controllers.
