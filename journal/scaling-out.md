# Scaling out

## The problem

On one machine every node competes for the same cores, so a collapse says little about the design. We wanted the fleet's
3,000 sites on about 480 cores, and then on 1,000 machines. [The figures](past-runs.md#performance-across-machines) are among the past runs; this is what broke.

## On 59 two-core machines

These runs are of `d9613fe` and earlier, with one thread for each node.

**30 sites.** After a real power cut no node started: the drill had copied the topology without syncing it, and the file
was empty. Killing processes never shows that. The copy is now synced. In that same run the load's set-up had not
ended after about 30 s, against 6 s in the next build, whose set-up was rewritten. We did not find out why.

**15 sites, clocks stepped.** The promises held, but one search failed with "keepalive ping failed to receive ACK".
gRPC's client counts a read only if its wall-clock time is above the last one's, so after a step back of 30 s a busy
connection looks dead. [api-connections.md](api-connections.md) has the fix.

**250 sites.** No verdict failed: dark (write gap 2.59 s at p99), cut off alive (2.82 s), or with 1% loss (3.04 s). Releases had a p99 of 2 s even in the calm; we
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

## On 64 eight-core machines

By then heirs no longer asked again for what was only slow ([overload.md](overload.md)), search had shards, and we gave the
successor 96 cores. 750 sites met the gap, but with 33,000 records to move and not 60,000, so the two runs do not show how much
is the code's doing.

**Leaders wandered.** One machine's set-up took longer than we had allowed, twice. Its logs showed all fifteen cells of a region
handing their leadership to the successor region within half a second, and taking it back five seconds later. Leadership follows the
region that sends most commands, and in a cell with no writes yet those were the standbys' attachments. `4df2963` does not count
them. Changes of leader in a start of 161 groups fell from 130 and 194 to between 14 and 21. We expected that to cure the slow set-up, and it
gave only 52 s to 49: that machine simply had 114,000 records, because seven machines took turns at sites whose weights repeat every seven.
A drain's repeated commands may still draw the leader of an empty cell.

**Clocks drifted.** One run had 269 findings that search had invented reports or understated their age. All six that the summary
printed were between the same two machines, in opposite directions. A minute later we measured those clocks 68 ms apart, where the
check was told 50. They drift 7 ms apart in three minutes, and had never been set. We did not examine the other findings. With the
clocks set and the same 50 ms, the run had none.

**The burst is bound by one leader's link.** A lost cell's 17 MB go out to the heirs, come back as first writes, and go out
twice more to followers. The tunnels dropped packets at 300 to 700 Mbit/s, with half the cores idle. Smaller cells or a second
successor would divide that; neither has been tried here.

**Handshakes never stop.** There are 10,000 a second at 3,000 sites, and half as many after 30 s more of warm-up. That fits our guess that
they are remote reads meeting each cell for the first time.

## On 1,000 one-core machines

We expected this to be the easy run, with twice the cores. But cores are pooled on a large machine and not on a small one: the mean
was 38% busy and 19 machines were over 97% in the calm. Machines with a relay averaged 96%, those with a leader 73%, and most others 30%. Their time
went mostly to things other than Kestrel. We suspect that tunnels to hundreds of peers are dear for each packet, and that other sites
near the end of a region's list, where most of the first evictions were, take over a late relay's work; we have no profile.
Evictions went on after the region returned, and some loads never settled.
A second run would need more relays, or two cores for the busy sites.

The check's exchange joins every machine to every other, so we first taught it to run on a few (`--among`). That was not enough:
a load that fails its set-up leaves no whole history, and one such machine costs the verdict of all.

## On 128 four-core machines

Four things changed at once, so the fall from 3.73 s to 2.53 s cannot be divided among them: [the burst is shared](sharing-the-burst.md),
[large batches take turns](narrow-links.md), the plan keeps busy sites apart, and the same 512 cores have twice the links. The last two are the
laboratory's gain and not the product's. The successor has 80 cores where it had 96. Its tunnels dropped nothing, where they had dropped 30,000 packets.
The set-up fell from 53 s to 10.

We expected 1% loss to cost half a second, as it had. It cost 0.07 s, which is less than the phase of a renewal moves a run.

## On 250 one-core machines

This had the density of the run on 1,000, and a successor of 400 sites. Collectors did their job: no machine passed 88% in the calm, and nobody
was evicted. But some of the successor's single cores were full for the whole burst, with up to 30% of their time withheld, and the gap was 11 s.

The verdict was a failure, by our own doing. All machines set their clocks from one at the same moment, and its queue made the answers late.
The corrections ran from -17 to 94 ms, and more. In each of the 121 kept examples of an understated age the asker's clock had been put further ahead than
the host's, and in each of the 45 of an unknown report, behind. The worst was 81 ms. The histories were gone by then, so we could not check again.

## Every run

All have 3,000 sites unless they say otherwise.

| Build | Fault | Result |
|---|---|---|
| `02f65b7` | Dark, 750 sites | Passed; write gap 2.60 s at p99 |
| `02f65b7` | Dark, twice | No verdict: one machine's set-up outlasted the 37 and 51 s that it had |
| `02f65b7` | Dark | Passed; 3.73 s |
| `4df2963`, before a rebase | Cut off alive | Passed; 4.61 s |
| `4df2963` | Dark, 1% loss | No verdict: we started the loads late, leaving 35 s for the set-up |
| `4df2963` | Dark, 50,000 queries/s | Failed: 1,543 calm queries were refused. No violation or false failover; 7.07 s |
| `855516b` | Dark, 1% loss | Failed: 269 findings in search, with clocks up to 70 ms apart; 5.56 s |
| `fdcaa20` | Dark, 1% loss | No verdict: late again, leaving 43 s |
| `fdcaa20` | Dark, 1% loss, clocks set | Passed; 4.42 s |
| `a4d5645` | Dark, 1,000 machines | False failovers, and no verdict |
| `609b8bc` | Dark; cut off alive; dark with 1% loss | All passed; 2.53, 3.27 and 2.60 s |
| `d275aa2` | Dark, 750 sites on 250 machines | Failed: 4,176 findings in search, with clocks set wrongly; 11.2 s |

## 30,000 sites, on paper

Take 15 regions of 2,000 sites, with each site's load unchanged: 1,500 cells.

| Part | Grows with | At 30,000 |
|---|---|---|
| A cell | Nothing: 20 sites | As measured |
| The root | Regions | Idle |
| Maps on each node | Sites: the founding maps have 85 B for each | 2.5 MB |
| A failover | The lost region over its successor | The same burst for each site, if the two are of a size |
| A leader's connections | Sites that read from afar | Up to 30,000, if reads are spread evenly |
| A fleet-wide query | Shards: one for each 100 sites | 300 pulls, where 3,000 sites need about 30 |
| A relay | Its cells, up to 64, and the region's collectors | About 4,600 datagrams a second |

The topology refuses more than 20,000 sites, which is only a constant. The first thing to break was the relay: with two for a region of any size, one used
25% of a core at 450 sites. They now [grow with the region](renewal-traffic.md#relays-that-grow-with-the-region).
