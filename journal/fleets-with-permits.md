# Permits and the new cells on separate machines

## The questions

One machine of 32 cores holds 1,000 sites, all on one kernel and one clock, and any node there can borrow an idle core. It leaves these open:

1. Do machines of one core meet their target of 2.2 s, and what does 1% loss cost them? Sixty have the fleet's density.
2. Do permits, and cells of five sites, pass at 3,000 sites: dark and cut off, with and without loss? That takes 128 machines of four cores.

The machines were virtual, and joined by tunnels that run on the same cores. Their speeds differ up to twofold. Every run is listed, and each row is one run.
The first region was dark for 20 s, and the fleet then had 30 s to recover.

## Sixty machines of one core

180 sites, 117,000 records and 5,940 writes a second, at `c7d37d37`. [Six more runs](cheap-loss.md) had loss.

| Sites a cell | Verdict | Values delivered p99, s | Write gap p50 / p99 / longest, s | Stall p99, s | Doubts | Nodes' cores |
|---|---|---|---|---|---|---|
| 20 | Passed | 1.87 | 2.93 / 3.20 / 5.42 | 0.29 | 100 | 5.2 |
| 5 | Passed | 2.14 | 2.09 / 2.33 / 3.05 | 0.35 | 144 | 6.6 |

Neither meets 2.2 s. With large cells the first writes take 1.2 s, while the busiest machine uses 0.84 of its core.

## 128 machines of four cores

3,000 sites, 2 million records and 100,000 writes a second. The runs are in their order, on the same machines.

| Build | Sites a cell | Verdict | Values delivered p99, s | Write gap p50 / p99, s | Calm write p50 / p99, ms | Doubts | Nodes' cores |
|---|---|---|---|---|---|---|---|
| `c2d96f4f` | 20 | Passed | 3.49 | 2.69 / **4.99** | 153 / 344 | 4,230 | 107 |
| `c2d96f4f` | 5 | **Failed** | Never | 3.61 / never | 203 / 651 | 1.9 million | 152 |
| 0.5.0 | 20 | Passed | 2.15 | 2.41 / 3.68 | 106 / 191 | 13,801 | 100 |

**Here the new build is slower than 0.5.0, and no cheaper.** Its beat adds 47 ms to a write, and what that saves is spent elsewhere: renewals alone are 109,000 messages a second.
In the burst, the nodes of one heir region used 17 core-seconds beyond the calm's, where 0.5.0's used 6.5. We have not traced either.

**Small cells must not be the default.** They filled the heirs' machines, to 3.8 of four cores. There were 8,750 false failovers, 8,238 grants after 15 s, and 2,930 records that no heir wrote
while the region was dark. One election took 15.7 s, and leaders gave way for slowness 315 times. No write was lost and no fence repeated.

Cuts and loss were not tried at this size, since the plain run had failed.

## Where does the time go at 3,000 sites?

On one machine the calm is 30% cheaper than 0.5.0's, and the gap no longer. Only the 128 machines show the opposite, so only they can say why.
We ask with a profile of every machine, kernel included, in one run of each build.

| Build | Values delivered p99, s | Write gap p50 / p99 / longest, s | Calm write p50 / p99, ms | Doubts | Nodes' cores | Burst of a heirs' region, core-seconds |
|---|---|---|---|---|---|---|
| `d028d2db` | 2.37 | 2.50 / 3.30 / 4.15 | 103 / 190 | 3,333 | 108 | 11 to 13 |
| 0.5.0 | 2.78 | 2.20 / 4.02 / 9.38 | 103 / 407 | 57,871 | 95 | 9 to 13 |

Both passed. **This time the order was reversed, so the gaps of single runs say more of the machines than of the builds.** The calm's cost is real:
handshakes took 8 cores where 0.5.0's took 2, since sponsors agree on keys with every voter that they may have to tell. They took 19 at the region's return.
Only 11 cores were the cells' own work. In the burst the new leaders were the bottleneck, and a fifth of the extra time was page faults.

## Does the grown fleet pass?

One machine holds [100 sites of that density](grown-fleet.md), a thirtieth. What grows with the whole fleet shows only there: 30,000 sessions, their sponsors and surveyors, and cells of 133,000 records.
By the line it needs 260 of our cores and the tunnels as much again, so we take 128 machines of eight.

**It failed,** at `f3c19175` with cells of five sites: 112,218 false failovers, 223,965 grants after 15 s, and a write gap of 6.4 s at p50 and 54 at p99. No write was lost and no fence repeated.
Nodes used 300 cores and 663 GB. Two regions had collapsed in the set-up, mostly since [standbys multiplied](standbys-under-lateness.md).
Besides, each step of a node went through all its cells, each step of a cell through all its sessions, and leaders gave way to each other 1,002 times.

With those cured, we ask again.
At `191865c2` the set-up again took all of its 110 s, and 42 machines of four other regions had not finished when our limit of 330 s ended the run. That also lost its logs.

What keeps a region collapsed? It takes regions of many cells at this density, which one machine cannot hold, but not eight of them. We ask four regions of 200 sites on 28 machines of eight cores, and keep each machine's counters.

That was [congestion](full-links.md): a machine's link carries about 350 Mbit/s, and the calm took two thirds of it.

## The usual fleet again

The burst, the standbys and lossy links have all been reworked. Question 2 stands for that build: cells of 20 and of five, dark and cut off, with and without loss.

These machines' hosts withheld an eighth of their time, and half of some machines'. The runs are in their order. The second was profiled.

| Build | Fault | Sites a cell | Write gap p50 / p99 / longest, s | Stall p99, s | Doubts | Nodes' cores |
|---|---|---|---|---|---|---|
| `73f16ada` | Dark | 20 | 2.58 / 5.82 / 5.91 | 0.61 | 9,889 | 115 |
| `73f16ada` | Dark | 5 | 2.32 / 9.46 / 12.5 | 1.19 | 21,373 | 140 |
| 0.5.0 | Dark | 20 | 2.98 / 11.9 / 12.1 | 1.58 | 736,879 | 113 |
| `73f16ada` | Cut off | 20 | 2.34 / 4.37 / 8.13 | 1.28 | 20,086 | 118 |

None had a violation or a false failover, and small cells no longer collapse. But **the new build's three runs count as failed**, since starved nodes refused 13 to 21 searches in the calm. We did not try loss on such machines.

Small cells stay off. They cost a fifth more, and 260 writes failed. In 18 of their 40 cells some owner was ended only after 5.6 to 9.8 s, which fits the patience and the permits without supports that stalls bring.
In the calm, nodes still counted 12,000 handshakes a second. We suspect handoffs: each to a new cell has three sponsors agree on keys with five voters.

## Small machines and full links again

We ask question 1 of the same build, with and without loss. Beside it, two fleets of 800 grown sites ask whether the [rule for full links](full-links.md) ends the collapse on 28 machines of eight cores, and whether twice the links are enough.

At `e5be7977` both runs on small machines passed, with a write gap of 3.58 s at p99 for cells of 20 sites and 2.53 s for five. The busiest machine was at 0.8 of its core in the calm. So we did not go on to 1,000.

Neither grown fleet reached its verdict in our 240 s. On 28 machines the log's queues stayed at 0.5 GB, but 8 GB then waited on the connections for requests, and it collapsed as before. Pushes of grants now wait too.
On 56 machines of four cores it saved 109,000 to 164,000 writes a second throughout, of 133,000 offered, though some healthy sessions were ended.

So links were the limit. We ask the whole grown fleet once more, on 256 machines of four cores, and beside it the small machines with loss.

At `6dc3d7ad` the small machines passed twice with 1% loss, in 3.53 and 3.78 s at p99. The grown fleet was set up in 65 s, served its 500,000 writes a second, moved all 1,336,329 records and recovered.
**It still failed:** 602 grants took up to 15.7 s, 490 leases moved wrongly, 19,141 writes and 74 searches failed, and the write gap was 3.8 s at p50 and 28 at p99. There were 334,711 doubts.
Machines were 63% busy in the calm, and the busiest 94%. We have not traced the slow cells. Regions that are far from others get few voters, so the rest need more machines for their sites.

## Which size of cell, now that patience is mended?

All the runs above had a [fault in the sponsors' patience](patience-of-the-crowd.md#a-fault-in-the-first-version), which could explain the slow tail of small cells.
On one machine, cells of 10 sites are quicker than 20 and cost more, and 3,000 sites do not fit. So we ask the 128 machines, and the 60 small ones beside them: 20 and 10 in turn, then loss, then search's 50,000 queries a second.

At `109cbc45`, in their order. None had a violation or a false failover.

| Run | 128 of four cores: gap p50 / p99, s | Stall p99, s | Doubts | Cores | 60 of one core: gap, s | Stall, s |
|---|---|---|---|---|---|---|
| Cells of 20 | 2.39 / 3.29 | 0.30 | 4,487 | 104 | 2.55 / 2.77 | 0.24 |
| Cells of 10 | 2.28 / 5.10 | 0.35 | 4,440 | 114 | 2.27 / 2.72 | 0.23 |
| 50,000 queries a second, with near clocks | 2.86 / 5.16 | 0.85 | 4,030 | 179 | | |
| 1% loss | 2.79 / 4.14 | 0.65 | 2,486 | 118 | 2.63 / 3.39 | 1.35 |

Cells of 10 gain nothing at p99, which the slowest machine sets. The default stays 20.
The fleet answered 49,554 queries a second, but **that run failed**: it refused 14 of them in the calm, and 595 writes failed. Its machines were three quarters busy. The other runs passed.

## Do fresh pages matter on small machines?

In a profile of the 60, a new leader's second of burst went to the machines' tunnel (0.33 s), to page faults (0.12), to the node's own work (0.19), and to time that the guest does not see.
On our own machine page faults cost a fifth of that. So only those machines can say whether touching the pages in advance pays.

A voter is idle for 0.3 s between the warning and the deal. Go cannot be asked to map pages ahead, so the voter then fills that much of its heap, drops it, and collects.

| Write gap at p99, s, in turn | Nothing touched | 20 MB | 40 MB |
|---|---|---|---|
| 60 small machines, with a calm of 6 s and a fault of 6 s | 2.52, 2.44, 2.42, 2.40, 2.43, 2.55 | 2.29, 2.43, 2.31, 2.32, 2.27, 2.29 | 2.62, 2.31, 2.39 |
| Full cells at 15% of a core | 4.30, 2.77, 2.82 | 2.75, 2.65, 2.65 | |
| Full cells with no limit | 2.04, 2.07, 2.02 | 2.07, 1.98, 1.91 | |

It gains about 0.13 s where time is short, and 40 MB does not fit in the pause. We kept one and a half times the values that would move. A strained node does not do it, nor one with a large heap.
The small machines are now near what their links allow. From 1.6 s on, a voter sends half of 15 MB and receives all of it, which takes 0.5 s at 350 Mbit/s. With the last round trip that is 2.2 s.

## The grown fleet, once its burst is traced

Its slow cells had a busy machine beside their leader, and one late relay made a leader send the whole burst again. Both are mended for one cell on one machine.
Only the whole fleet has 40 such cells on shared links, so we ask it once more. The three regions that take the lost cells get more of the 256 machines.

At `168ae67e`, with cells of five sites, it had no violation and no false failover, and every grant came within 14.6 s. **It still failed:** two searches were refused in the calm, and 36 records had changed owners in the set-up.
The write gap was 3.84 s at p50 and 17.3 at p99. 11,368 writes failed, there were 398,645 doubts, and one record that did not move stalled for 45 s. The hosts withheld a ninth of the machines' time.

## The fleet on 1,000 small machines

Both smaller fleets now pass their checks, with and without loss, though neither meets its gap. Whether 3,000 sites pass at one core for three can be seen only on that many machines, where no build has passed.
**We could not get them:** 500 was the most on offer, so that test was not run.

Half of the fleet still asks what 60 machines cannot: whether one-core nodes bear eight regions, and a dark one of 200 sites. We ask 1,500 sites on 500 machines three times: plain, with 1% loss, and with clocks apart and owners paused.

At `3840789c` all three passed, with no violation and no false failover. The third kept the loss.

| Run | Gap p50 / p99 / longest, s | Stall p99, s | Doubts | Failed writes |
|---|---|---|---|---|
| Plain | 2.78 / 3.47 / 3.68 | 0.32 | 492 | 0 |
| 1% loss | 3.41 / 3.96 / 4.10 | 0.72 | 4,338 | 0 |
| Also clocks 6 s apart, and 12 sites' controllers paused for 10 s | 3.09 / 3.88 / 4.08 | 0.88 | 10,066 | 49 |

Every expiry was committed by 1.7 s in the first two. The rest is the burst, on voters whose one core was up to 85 and 95% busy in the calm. Nodes took under a third of the machines' busy time.
So the targets of 2.3 and 2.6 s are out of reach while one voter must take a whole cell's values through one such core. Smaller cells did not help at p99.

## Next

- The 1,000 machines.
- A strained voter should stand for leader after its neighbour.
- Leaders still give way in turn on busy machines.
