# One relay at a time

## The problem

Sites, collectors and relays had seven answers to a late confirmation, and each was more work: a second relay, all four in turn while any was silent, repeats every 25 ms,
direct renewals, hurried passes, hurried and repeated digests, and extra answers. Late renewals also fell out of the rolls, and were listed in full.
In `lab/renewalsim`, 400 ms of lag at the relays and collectors of three scattered regions of 200 sites took a site from 19 datagrams a second to about 200.

The same rules kept sites at one slow collector. With 500 ms added to its link each way, 21 to 29 of 29 healthy controllers fell into doubt (five runs).

## The rule

A renewal takes one way. Another replaces it only once that has answered a probe and the first has not, or has a round trip of under a quarter of the first's, less 0.4 s.
Round trips are measured by a stamp that the answer repeats. A relay that says that half of its cells do not answer it is passed over, and its stand-ins take turns until one is served.

Three things still add datagrams, and all need a silence, not a lateness:

| When | What | Why it stays |
|---|---|---|
| No relay has answered a site for 0.75 to 1.35 s, and its own was prompt before | A repeat every 100 ms, which a collector passes on at once, once a second at most | Without it a blip of 1 s ends 1.66 s after the last confirmed renewal, by arithmetic, and belief lasts 1.65 s |
| A cell has left five digests unanswered | Its next answer goes to the sites at once | The same |
| A cell of the site's leases has given no answer at all for 0.7 s. If the relay is slow or its cells starved, only once no relay has answered for 3 s | Direct renewals with two cells | All four candidates may be dead, or the relay cut from that cell alone |

## What each step gained

Datagrams over the calm's, in the first 3 s of the lag and in later spans of 3 s. Scattered fleet of 600 sites, lag at relays and collectors, one seed.

| Step, with those above it | First 3 s | Later |
|---|---|---|
| 0.5.0 | About 10 | |
| One way at a time, left for the next at the first silence | 2.51 | 1.8 to 2.0 |
| The next must first answer a probe. A collector answers a site once for each renewal | 1.85 | 1.2 to 1.6 |
| A roll's age is its sessions' median, not the clock's. Slow renewals stay on the roll. A late relay sets no beat. The simulated voters take their census, as real ones do | 1.43 | 1.03 to 1.08 |
| A collector heeds a relay only in the choices that have asked it | **1.01** | **1.04** |

With every answer 400 ms late the figures are 1.07 and 1.05, and the worst of all six shapes is 1.11. `TestLatenessAddsNoDatagrams` holds them under 1.2.

Wrong guesses: we took the last 0.4 for rolls whose two-bit codes were too narrow, and four bits changed nothing. The cause was that a stand-in's answers for *another* block
made it look prompt in the first 400 ms, so collectors fled to a relay that was just as late.

## What it costs

- After a blip on the longest lossy links, the newest confirmation is up to 1.60 s old, where belief lasts 1.65 s.
- A stand-in that is dead too costs one more period, since they are probed one by one.
- A relay that loses its way to under half of its cells is not passed over. The first version renewed directly only when no relay answered, and so evicted that relay's whole region in such a cell
  (`failover/relay-cut-from-one-cell-evicts`, found by an independent review). A prompt relay's silent cell is now renewed directly, as in 0.5.0. So a cell without a majority draws those renewals again, at most every 2 s after the first few.
- With 400 ms of lag at *every* node, a site's first answer takes over 0.7 s, so it goes direct once: 2.9 times the calm's in the first 3 s, measured at the second step.

With the slow collector, 0 of 29 controllers were in doubt (one run). `relays-die` passed three times of three, and `blips` once.

A regression that the cases found: with 5 s added to all that a region sends, a TTL of 10 s was kept for 16.4 s. A relay that has been left repeats its last, proven renewal for 0.45 s,
which outlasted the voter's 1.2 s of distrust. Such a renewal now counts for nothing once a later one has been heard.
