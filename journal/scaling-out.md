# Scaling out

## The problem

On one machine every node competes for the same cores, so a collapse says little about the design. We wanted the fleet's
3,000 sites on about 480 cores, and then 1,000 machines. We got 59 two-core machines, and ran what fitted.
[The figures](../docs/fleet-performance.md) are in the manual; this is what broke.

## What broke at each size

**30 sites.** After a real power cut no node started: the drill had copied the topology without syncing it, and the file
was empty. Killing processes never shows that. The copy is now synced. In that same run the load's set-up had not
ended after about 30 s, against 6 s in the next build, whose set-up was rewritten. We did not find out why.

**15 sites, clocks stepped.** The promises held, but one search failed with "keepalive ping failed to receive ACK".
gRPC's client counts a read only if its wall-clock time is above the last one's, so after a step back of 30 s a busy
connection looks dead. [api-connections.md](api-connections.md) has the fix.

**250 sites.** No verdict failed: dark, cut off alive, or with 1% loss. Releases had a p99 of 2 s even in the calm; we
suspect handoffs to a far controller that has never used the cell.

**500 sites.** The promises held, but the gap was 10 s. Of the successor's six machines one stayed at 99% for 7 s, and one
election came as late as 4.7 s. The fleet's machines were 46% busy on average.

**750 sites.** The protocol was on time: leaders after 1.3 s, expiries after 1.8 s. Then all five lost cells were led from
one region of six machines, which also took the 60,000 grants and first writes. They went from about 60% busy to 100%.

| Seconds after the fault | Grants | First writes |
|---|---|---|
| 0 to 5 | 45,570 | 1,484 |
| 5 to 12 | 2,389 | 25,919 |
| 12 to 31, the region returning at 20 | 6,876 | 976 |
| 31 and later | 9 | 26,465 |

Starved heirs were evicted, and their records moved again. With a region gone, a cell needs all three remaining voters,
so its slowest machine sets its pace.

We first blamed the bytes. The same run with values of 200 B passed, but its machines were just as busy in the calm
(57% against 58%) on less than a quarter of the log traffic, and its gap was still 8 s. So the tunnels cost by the packet,
and the bytes only turned slow into stuck. Our sizing had allowed twice the processes' CPU for the whole fleet. That was wrong
twice: the tunnels and kernel took nearly half, and the burst lands on one region, not on the mean.

**1,500 sites, a light load.** Only about 13,000 records had to move, yet the same six machines filled within 3 s. Over
the fault's first seconds their handshakes rose from 129 to 948 a second, requests from 667 to 2,840, and search messages
doubled. Sessions of the healthy region expired from about 5 s on. The check gave no verdict, because our own script stopped
other machines' nodes while three loads were still running late.

## What follows

One amplifier has since been removed: heirs asked again for pages of grants, and resent large commands, when a replica
was only slow. We had no machines to test that on, so the 750-site failure stands. It is the fault of [overload.md](overload.md) again: lateness makes work,
and renewals wait behind it. In the order that we would try them:

1. Spread a region's cells over several successors. The dark region had three neighbours at 80 ms, and one led everything.
2. Pace the grants and first writes by how late the node is running, so that a burst is slow rather than fatal.
3. Find the calm's handshakes, 1,500 a second at 750 sites against 94 at 250. We suspect remote reads: a site connects to any
   cell that it reads from, so pairs grow as sites times cells. A longer calm would show whether they die down.

## 30,000 sites, on paper

Take 15 regions of 2,000 sites, with each site's load unchanged: 1,500 cells.

| Part | Grows with | At 30,000 |
|---|---|---|
| A cell | Nothing: 20 sites | As measured |
| The root | Regions | Idle |
| Maps on each node | Sites: the founding maps have 85 B for each | 2.5 MB |
| A failover | The lost region over its successor | The same burst for each site, if the two are of a size |
| A leader's connections | Sites that read from afar | Up to 30,000, if reads are spread evenly |
| A relay | The region's sites and cells: two relays, whatever its size | 10,000 renewals in and 10,000 answers out a second, and at least 5,000 datagrams with voters |

The topology refuses more than 20,000 sites, which is only a constant. **The first thing to break is the relay.** At an
assumed 40 µs for each datagram, 25,000 a second is a whole core in one state machine, and sites that find their relays late renew
directly, which is the stampede that relays exist to prevent. Relays must grow with the region, say a pair for every 200 sites.
Until then, more regions help: at the limit of 64, each has about 470 sites.
