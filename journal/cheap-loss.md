# What 1% loss costs, and two remedies that are not in yet

## The problem

With 1% loss, 0.5.0's gap at 3,000 sites rose from 2.9 to 4.2 s. The drills on one machine showed far less, because they lost packets only between regions.
`--site-round-trip` now puts delay and loss between a region's sites too.

    kestrel drill region-dark --regions 3 --sites 10 --records 19500 --writes 1000 --sites-per-cell 5 --site-round-trip 10ms --loss 0.01

## What a trace shows

`ss -ti` on the links between regions, some 12 s into a run. Without loss all 24 were in BBR's start-up phase, with windows of 434 to 2,991 packets.
With loss, five of the 16 that carried writes had windows under 100, and three of those were paced at 3 Mbit/s. Our reading is that a repair holds the window to what is in flight,
so BBR takes the calm's traffic for the link's capacity. The idle links that are kept warm for a burst kept 1,800 packets or more.

## Remedies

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
It is not in, because a shorter timeout [raised the drops on narrow links](narrow-links.md), and that has not been measured again.

## Wrong guesses

One early run on one machine showed the timeout halving a calm write's delay, from 87 to 41 ms. The separate machines did not. There, and in later local runs, the write beat had widened
on busy machines, which hides any such gain.

## Not tried

Error correction. Parity alone cannot help under TCP, which delivers nothing past a hole, so the data would have to cross a second time in datagrams.
