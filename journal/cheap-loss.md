# Making 1% loss cheap

## The problem

With 1% loss, 0.5.0's gap at 3,000 sites rose from 2.9 to 4.2 s. The drills on one machine showed far less, because they lost packets only between regions.
`--site-round-trip` now puts delay and loss between a region's sites too.

    kestrel drill region-dark --regions 3 --sites 10 --records 19500 --writes 1000 --sites-per-cell 5 --site-round-trip 10ms --loss 0.01

## The first trace

`ss -ti` on the links between regions, some 12 s into a run. Without loss all 24 were in BBR's start-up phase, with windows of 434 to 2,991 packets.
With loss, five of the 16 that carried writes had windows under 100, and three of those were paced at 3 Mbit/s. Our reading is that a repair holds the window to what is in flight,
so BBR takes the calm's traffic for the link's capacity. The idle links that are kept warm for a burst kept 1,800 packets or more.

## The first remedies

**Restart BBR after each loss that comes without a queue.** On two cores of a busy machine, three runs each, in turn:

| | Links with a window under 200 | Write gap at p99, s |
|---|---|---|
| Unchanged | 18 of 75 | 2.34, 2.29, 2.36 |
| Restarts | 4 of 72 | 2.47, 2.51, 2.08 |
| Restarts, and a timeout of 50 ms | 5 of 72 | 2.40, 2.52, 2.38 |

It keeps the windows, and gains nothing in this drill, whose burst crosses idle links. It has not run on separate machines.

**A least retransmission timeout below Linux's 200 ms.** On 60 one-core machines that each lose 1% and add 3 to 8 ms, with cells of five sites, at `c7d37d37`. Two runs each, in turn:

| Timeout | Write gap p50, s | p99, s | A calm write beyond its round trip, p50 / p99, ms |
|---|---|---|---|
| 200 ms | 2.72, 2.61 | 3.66, 3.77 | 72 / 313, 72 / 333 |
| 50 ms | 2.76, 2.52 | 3.04, 3.06 | 70 / 310, 75 / 327 |
| 20 ms | 2.69, 2.72 | 3.30, 3.39 | 77 / 336, 74 / 318 |

All passed. Without loss the same fleet had 2.09 and 2.33 s. So 50 ms may cut the tail by 0.6 s, and the median stays 0.6 s too slow.
A shorter timeout had once [raised the drops on narrow links](narrow-links.md), so it waited for the check below.

## The second trace

We logged `TCP_INFO` every 20 ms on each connection that carried a burst. Three things showed.

1. **A warm window does not survive the first loss.** Linux cuts the window to what is in flight as a repair begins, and BBR restores it only when nothing is left to repair. At 1% that is never while a burst lasts.
   One link had a window of 1,800 packets, lost one of the routine writes just ahead of the burst, and went on from 231. Its 1.9 MB took 0.65 s. No socket option changes that, and restarts cannot help, since none is safe during a repair.
2. **Links inside a region were cold.** Windows of 18 packets cost nothing at 0.1 ms. At 13 ms, heir to leader and leader to neighbour each took 120 to 190 ms, and the trickle made the first point worse.
3. **The guess about calm writes was right.** By arithmetic, a full cell's log loses five packets a second, and each stops it for a round trip and a quarter.

The floor for a burst over TCP is one more round trip, and a second in the three cells of ten that lose a repair too. So p99 cannot come within about 0.2 s of a fleet without loss.

## Each remedy

    kestrel drill region-dark --regions 3 --sites 10,10,5 --records 16250 --writes 825 --sites-per-cell 5 \
        --site-round-trip 8ms --jitter 10ms --loss 0.01 --warmup 8s --calm 6s

Three runs each, in turn, on three cores of a busy machine, with the write beat off. `experiments/lossylinks` has a switch for each. Delay and jitter add about 18 ms to a calm write.
The *tail* is the write gap at p99 less the expiry's commit, which takes out the fault's phase. Each row joins a remedy for the calm with one for the burst, so read the columns apart.

| For the calm | Write beyond its round trip, p50 / p99, ms | For the burst | Tail, s | Nodes' cores |
|---|---|---|---|---|
| None | 38 / 155, 38 / 148, 37 / 162 | None | 0.92, 0.88, 1.53 | 0.77, 0.61, 0.61 |
| An empty packet after each flight | 38 / 144, 39 / 150, 38 / 143 | Timeout of 50 ms | 0.85, 0.66, 0.71 | 0.83, 0.62, 0.64 |
| Appends to both far voters at once | 34 / 109, 34 / 117, 34 / 116 | Spare connections | 0.69, 0.64, 0.63 | 0.75, 0.75, 0.77 |
| Copies in datagrams, no parity | 31 / 88, 31 / 87, 30 / 77 | Near links warm, and closed windows padded again | 0.59, 0.85, 1.43 | 0.81, 0.70, 0.84 |
| **Copies with parity** | 30 / 48, 30 / 52, 30 / 49 | All three above | 0.65, 0.62, 0.77 | 0.81, 0.93, 0.82 |
| The same, between regions only | 31 / 90, 32 / 81, 31 / 82 | Those, and restarts | 0.68, 0.78, 0.70 | 0.73, 0.71, 0.67 |

- **Copies** won the calm: less the added delay, 12 / 31 ms. Parity alone cannot help under TCP, which delivers nothing past a hole, so the data crosses a second time. TCP still carries everything, so copies need no acknowledgements.
  They cost up to a third more processor time, and so stop on a machine that is busy enough to use the write beat.
- **Parity** is one exclusive or for eight shards, from Go's standard library. A group then fails once in 300, and matters only if TCP has a hole at that moment. That is beyond p99, so we did not try a Reed-Solomon library.
- **Two ways** meets the target too, but doubles a follower's syncs, and helps only one of a write's hops. **The packet after a flight** gains nothing, as the next round follows in 20 ms anyway.
- **Spares** are the only remedy for the first point. A connection learns of no loss within a round trip, so each round trip's bytes go on one whose window is whole. Large appends could already overtake each other.
  They cost three handshakes and 6 MB of padding, once, at a successor and its neighbour, and only on a node that has seen loss.
- **Restarts**, and **padding again**, showed no gain beside spares, which carry nothing in the calm and so keep their windows. Both are out. Warming the near links is in on the trace's evidence; this table does not show it alone.

## Together

On 16 quiet cores, in turn, before (`f3c19175`) and after. Full cells are `--regions 3 --sites 80 --records 156000 --writes 7920`. The small fleet is 180 sites with the links of the command above,
and comes near to what the 60 machines did. All passed, with no doubt.

| | Write gap p99 before, s | After | Calm write before, median run, ms | After | Nodes' cores before | After |
|---|---|---|---|---|---|---|
| Full cells, 1% loss | 2.86, 2.44, 3.45 | 2.16, 2.33, 2.32 | 30 / 144 | 17 / 38 | 5.1, 4.3, 4.1 | 4.9, 5.1, 4.9 |
| Small fleet, 1% loss | 4.29, 4.39, 3.81 | 2.76, 2.92, 3.12 | 39 / 158 | 32 / 65 | 5.8, 5.0, 4.8 | 6.2, 6.6, 6.3 |
| Full cells | 2.11, 2.20, 2.12 | 2.06, 2.11, 2.15 | 16 / 33 | 16 / 33 | 4.5, 4.5, 4.6 | 4.7, 4.6, 4.4 |
| Full cells, 100 Mbit/s | 4.48, 5.63, 7.02 | 5.43, 4.33, 5.47 | 17 / 43 | 18 / 36 | 4.7, 4.5, 4.8 | 5.1, 5.1, 4.8 |

Full cells now pay 0.2 s for the loss, which is the floor above. Their target of 2.2 s needs a quicker failover without loss.
At 100 Mbit/s the gap is no worse. Other records' stalls were 1.44, 1.06 and 0.52 s before, and 0.56, 3.33 and 0.72 after. The nodes use about 8% more there, likely because a queue's overflow passes for loss for a while.
With cells of five at that rate, the gap was 2.60, 2.57 and 2.72 s before, and 2.51, 2.62 and 2.80 after.

Later, heirs came to send their first writes to all surviving voters. In turn again:

| Write gap p99, s | Without that (`70d3544c`; the first run's host was starved) | With it (`661940b4`) |
|---|---|---|
| Full cells, 1% loss | 3.43, 2.34, 2.17 | 2.20, 2.25, 2.31 |
| Small fleet, 1% loss | 3.47, 2.74, 3.00 | 3.24, 3.35, 3.42 |

**The small fleet still misses its target.** Its slowest values arrive at 2.5 to 3.1 s, about a second after the expiry, and we have not found why. A third of that fleet does not show it.
An heir's connection to the far voter also has no spares, and a window of 384 KB for about 600 KB.

## Blips

Two runs of `drill blips --regions 5` for 150 s, one with loss inside regions too, had no doubt and moved nothing. A longer one showed neither for 12 minutes.
We then ran 140 other nodes on its three cores. Leases fell into doubt, one healthy owner of 200 records was evicted just after an election, and we stopped the run.
A run of 20 minutes without such company, at about `661940b4`, had 441 blips, no doubt, no failed write and no false failover.

## Wrong guesses

- One early run on one machine showed the timeout halving a calm write's delay. The separate machines did not. There, and in later local runs, the write beat had widened, which hides any such gain.
- We blamed windows that had closed in the calm. That happens, but an open one was lost just the same in the burst's first round trip.

## Not tried

Copies of the burst itself. They would save its last two round trips, but double its bytes where links and processors are already the limit, with no congestion control.
