# Spreading the burst

[A later design](first-writes-to-all.md) moved work to the heirs instead.

## The problem

With cells of 20 sites the write gap at p99 was 3.1 s on nodes with 15% of a core, and 4.3 s at 100 Mbit/s. The expiry commits near its floor. The rest is 14 MB passing through three voters.

    kestrel drill region-dark --regions 3 --sites 20 --records 39000 --writes 2000 --sites-per-cell 5 --site-cpu 0.15

All runs had five cores of a crowded machine, and their data in memory. Most nodes logged each large message and their processor time. A cell's *tail* runs from its expiry's proposal
until the far voter has the last first write, plus 50 ms for its answer. A run has four. In half of the runs one session expired at 4 to 5 s, since its first [permit](permits.md) named no supports. That has been mended since, and the tails leave it out.

## The floor, for a cell of 3.4 MB

| Limit | Tail |
|---|---|
| The hold of 0.25 s and a round trip | 0.34 s |
| At 15% of a core: the leader's 45 to 50 ms for the first writes, in between | 0.65 s, less what overlaps the round trip |
| At 100 Mbit/s: the leader sends one and a half copies; or one | 0.77 s; 0.63 s |

The expiry is proposed at 1.35 to 1.55 s, by the fault's phase. So cells of 20 cannot come near 2.1 s, whatever else is done.

## What the timelines showed

| Finding | Change | Gain by itself |
|---|---|---|
| Three of four new leaders also led a cell of their own region, which took two thirds of their share | In regions of 20 sites or more, the planner counts a successor as a leader, and seats both where least is led | At 15% of a core, tails of 0.47 to 0.68 s in two runs, against 0.81 to 1.03 in one |
| A page of values said how much of the hold was left when it was *made*, and its node counted from its *arrival*. A page that had queued past the hold's end waited 0.15 s more | Replies name their hold, and a node keeps the earliest bound. A small notice goes ahead of the pages | At 100 Mbit/s, grants at p50 came 0.29 and 0.30 s after the proposal, against 0.38 and 0.40. **First writes gained nothing there, and were worse in one run of two**: the sharper burst loses more packets |
| The leader's neighbour counts the hold from when it gets the entry, which could be kept back for 60 ms like any other | Nothing is kept back during a hold | Measured with the row above |

With both, and a calm of 7 s, one run gave 2.09 s at p99. Cells of 5 had given 2.28 and 2.48 s before.

The new leader's profile is flat: collection 16%, page faults 16, applying 13, the scheduler 12, receiving 12, sending 17, the log 9. [Earlier attempts](burst-timeline.md) at those gained little, and we did not repeat them.

## Narrow links: not solved

The bytes would allow 0.77 s. But the uplink's queue holds 10 ms, near connections overflow it, and the far ones then stand for 0.3 to 0.5 s. `experiments/burstpaths` has what we tried.

| Design | The worst tail of each run, s |
|---|---|
| Halves, as released | 1.41; with the hold counted once, 1.94 |
| Halves, and a least retransmission timeout of 12 ms | 1.12 |
| A chain: the neighbour sends the far voter everything | 1.10 |
| The chain and the short timeout | 1.89, 1.06 |
| Those, with frames and appends of about 128 KB | 0.94, 1.53 |
| The chain, with heirs at either near voter | 1.25 |
| That, with the short timeout; and also with frames of 60 KB | 1.06; 0.99 |

The first row predates the planner's change. At 15% of a core the chain alone had tails of 0.56 to 0.64 s, like halves. With heirs at both voters and the short timeout they were 0.63 to 0.95.
So the chain looks best, now that the neighbour has sent most values before the first writes come. One run of each is too little to change the default on.

## Cells of five

`squeeze` with cells of five saved 20% of the writes in the squeeze and all afterwards, with no eviction, in one run. On 60 one-core machines, before the changes above, they gave 2.33 s at p99 against 3.20, for 6.6 cores against 5.2.

The reference has not been run with them, so **the default stays 20**, and misses both targets. The change is kept beside the other experiments. The last runs, with cells of five and the mended permits:

| | Write gap p99, s | Stall p99, s |
|---|---|---|
| 15% of a core | 2.06, 2.23 | 0.29, 0.30 |
| The same with `--voter-spread 1-2-2` | 2.19 | 0.28 |
| 100 Mbit/s | 3.04 | 0.38 |
| The same with the chain, on a slightly earlier build | 2.58 | 0.47 |

1-2-2 is again [as fast](voter-spread.md), and keeps a voter to spare in the burst. It is not the default: as many cells lose their slack with a region, only other ones, and each death of a leader's site moves the lead abroad.

## Not built

| Idea | Why |
|---|---|
| Spreading the fifth voters over more regions | A cell whose successor is not the nearest region needs its fifth voter there, for calm writes. For the others, the next region of the reference's map is 40 ms farther, three times over. No site has two cells of one region anyway |
| Sending values during the warning | It needs a deal before the expiry, and lateness would start work |
| A small window on near connections | It helps only where the round trip is next to nothing, as on the test network, and would cripple a link whose delay grows |

## Wrong guesses

- We took the time after the hold for the burst's own cost. A good part was the leader's other cell.
- We expected earlier values to mean earlier writes on narrow links.
