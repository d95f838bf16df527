# One failover, millisecond by millisecond

## The problem

The drills give five milestones of a failover, and profiles of it are flat. Neither says what a first write waits for. So we built nodes that log
every large send with its connection's `TCP_INFO`, every large receive, sync and apply, and merged the logs of one lost cell: 3,250 records, 3.4 MB.

    kestrel drill region-dark --regions 3 --sites 5,10,10 --records 16250 --writes 833 --calm 2s

All runs here had four cores of a busy machine, and most had their data in memory, since other work stalled the disk for up to 20 s.
The fault's phase moves everything by up to 0.2 s, so we compare *the tail*: the write gap at p99, less the proposal of the expiry.

| Ms after the fault (`f0d287f`, no limits) | What happens | Floor |
|---|---|---|
| 1,157 to 1,378 | Pre-vote and vote | |
| 1,379 | The expiry is proposed, with a hold of 242 ms | |
| 1,522, 1,571 | It reaches the far voter, and commits | 1,424, 1,469 |
| 1,580 to 1,643 | The leader's neighbour sends six heirs 0.4 to 0.8 MB each, as one page | Within the hold |
| 1,654 to 1,707 | Their nodes hand the grants over | 1,621 |
| 1,672 to 1,782 | The first writes reach the leader | |
| 1,832 to 1,957 | They are acknowledged | 1,711 |

## The roofline

| Resource | Floor of the tail | At `f0d287f` |
|---|---|---|
| Round trips | The hold of 0.3 s or one round trip if that is longer, and one more: 0.39 s, and 0.5 s at 250 ms | 0.59 s; 0.88 s |
| With 1% loss | 23 of 2,300 packets are lost, so one more round trip, and a second in one burst of five: 0.48 to 0.57 s | 0.68 s |
| Bytes at 100 Mbit/s | The neighbour sends the values and then the first writes, 0.57 s, between two round trips: 0.75 s | 1.43 s |
| Processor | A leader or its neighbour must decrypt, log, apply and encrypt: 41 ms for 5 MB, so 0.27 s at 15% of a core | 90 ms |

## What the timeline showed

| Finding | Change | Gain by itself |
|---|---|---|
| Raft probes a new leader's followers before it sends more, so an expiry that was ready at the election took two round trips | The probe is repeated with the expiry in it | One round trip, whenever the election is the later of the two: at 250 ms, always. In the simulator, from 300 ms to under 208 |
| An heir wrote nothing until its one page was whole | Pages of 128 KiB | At 100 Mbit/s and with the chain below, tails of 0.82 and 1.20 s against 1.13; with the true rate given too, 0.96 against 1.20. At 15% of a core, none. Not shown alone |
| The survivor with the longest log thought itself the next leader, and sent 8 MB of padding. That reached full speed just as the winner needed its answer to the expiry | It pads only if no better-ranked voter lives, or once it stands | At 100 Mbit/s, in most runs, one cell of four committed its expiry 0.3 to 0.5 s after proposing it. In over 15 runs afterwards none did |

The first two landed as `6279b31`, and the third as `296fd60`.

## A chain, or halves

On a narrow uplink the leader's two connections share a queue. The short one repairs a loss at once and keeps the queue full; the long one lost its
retransmissions too, and stood for 0.5 s. So we had the neighbour carry *all* appends to the far voter, until 3 MB were on its connection (`6279b31`).
With three regions of 20 sites, and not all in turn:

| Tail, s | The chain | [Halves](sharing-the-burst.md) |
|---|---|---|
| 100 Mbit/s | 1.07, 1.24, 1.09, 1.21, 1.08, 1.06, 1.25, 1.31 | 1.47, 1.33, 2.03, 1.47, 1.59 |
| 15% of a core | 1.08, 0.99, 1.01, 1.02, 1.26 | 0.83, 0.75, 1.10, 0.78, 1.02 |
| 1% loss | 0.84, 0.90, 0.89, 0.94 | 1.06, 0.95 |

The chain meets the target of 2.5 s on the narrow link (a median gap of 2.50 s, and 2.39 in five runs with the shaping below), and halves do not (2.84). But the neighbour then sends both the values and all first
writes, and processor time is what limits a real fleet. We went back to halves (`08dcd46`) on the first two runs of each row. The later runs made that closer: 0.3 s
lost on narrow links for 0.2 s gained on small machines. A leader that knew which of the two it lacks could have both, for example from retransmissions to its neighbour. That was not built.

## Learning the uplink's rate (removed)

With the true rate given to every node, a drill lost no packet at all. The question was how to know it.

| Source | Verdict |
|---|---|
| A setting | Defaults must be right |
| BBR's estimate after the padding | 10 to 12 MB/s on the narrow link and 14 on the wide one, since the padding ends within slow start |
| A probe in advance | It is stale when needed, and one taken in a busy moment would throttle a later failover |
| A window shared by near connections | The [turns](narrow-links.md) that were deleted. They do nothing for the far connection's own bursts |
| **The burst itself** | Values leave 0.2 s before the first writes, which is time enough |

Three samples of 20 ms had to have a backlog and a steady rate, and two near sites to have lost packets. That rules out one narrow or lossy peer,
a sender short of processor, and a timeout. All bulk was then held to 95% of the rate for a second (`a70bebd`). On a link that carries 11.96 MB/s, all but one measurement
lay between 11.5 and 12.3. Yet with the chain, and the padding mended, the median tail was 1.08 s in eight runs with it and 1.09 in five without, so it went (`623995f`).
We think that the timeouts are caused in the 0.1 s before it knows. With the true rate from the start, the tails were 0.89 and 1.13 s. It was not tried with halves.

## Processor time: what did not pay

The leader's 90 ms are receiving 14, applying 13, collection 12 to 20, scheduling 12, sending 11, proposing 8, the log 7, and decoding a command only to see
whether it froze a home 5. Page faults are 12 of those. Tails in seconds, with the chain, values of 200 B to 4 KiB and every node at 15% of a core, in turn:

| | Runs | Median |
|---|---|---|
| No change | 0.96, 0.77, 0.81, 0.78, 0.84, 0.78, 0.72 | 0.78 |
| No collection from the first warning on | 0.58, 0.69, 0.79, 0.77, 0.66, 0.84, 0.72 | 0.72 |
| The leader serves half of the heirs | 0.76, 0.70, 0.72 | 0.72 |
| One scheduler thread | 0.81, 0.70, 0.86 | 0.81 |

We kept none. Without collection, faults rose by a third and every long blip would grow the heap. Heirs cannot agree on halves, so the slowest of
thirty cells would still have five of its six at one voter, and both would read all values ahead. Reusing send buffers took the leader's garbage from 25 to 19 MB
and no time that we could see; it stayed for [large homes](large-home-garbage.md).

## Wrong guesses

- We expected a rate limit to be the cure for narrow links. With the true rate and nothing else, the tail was still 1.20 s: the leader had 5 MB to send, and
  heirs all got their pages last.
- We blamed a busy neighbour for the late expiries, and tried having the leader serve all values (tails of 1.49 and 1.22 s) or half (1.79 and 1.15). The padding
  did not show in the log, which left out sends under 12 KB.
- Small pages were meant to help slow processors too. They did not.
- We judged the chain's cost in processor time on one lost cell, where it showed none. With four, and voters that have other work, it did.
- Other records' stalls looked like the burst's doing. On four cores they come in the 3 s after the region *returns*, and were 0.7 to 0.9 s before these changes too.
