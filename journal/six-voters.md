# Six voters, of which one may be benched

[A witness](witness.md) has since replaced the sixth copy and the bench.

## The problem

Five voters need all three survivors after a region's loss. So [the slowest sets the pace](the-slowest-survivor.md): on [the slice](slices-after-the-cure.md), every tail of 10 to 22 s came from one needed voter.
And [a reboot](bugs/reboot-after-region-loss.md) or [a moving split](bugs/moving-split-stops-cell.md) stops the cell, against promise 3. [Six voters](voter-spread.md#six-voters) end those stalls, but need all *four* survivors.

## The options

| Option | A reboot near a region's loss | Survivors needed | Copies | Verdict |
|---|---|---|---|---|
| `2-2-1` | Stops the cell | 3 of 3 | 5 | Stays for existing fleets |
| `1-2-2` | Stops the cells that lose a backup region | 3 of 4 | 5 | The quickest, but it breaks the promise |
| `2-2-2` | Passes | 4 of 4 | 6 | |
| Six over four regions, `1-2-2-1` | Passes | 4 of 5 | 6 | Allowed now, and not measured. Every calm write waits for the second-nearest region |
| Six with commits by three and elections by four | Stops the cell | 3 of 4 | 6 | Not built. The dark region and the rebooted voter are again a quorum |
| `1-2-2` and a sixth at home that keeps only hashes | Passes, on paper | 3 of 4, once that one is benched | 5 | **Not built, and the best on paper.** It needs a replica that has no state and never leads, and a rule for when its log is the longest |
| **`2-2-2`, and the new leader benches the lost one** | Passes | 4 of 4 for about 0.3 s, and then 3 of 4 | 6 | Chosen |

An earlier attempt had rejected that, because [a quorum's size must never change](fixed-quorum-size.md). But what must not fall is how many faulty disks it takes to revive a membership that has ended. That is three, for six voters and for five.
Any four of six hold three of any five, so the bench also costs no majority. Only its protection against a reboot is that of five, until the sixth is back.

So a leader of six benches one voter: the lost leader at once if its whole region is silent, any that has been silent for 2.4 s, or the only one that has lagged for 5 s.
The last ends a stall that five had: a region's loss no longer waits for a far voter that had fallen behind. A voter that is merely slow is *not* benched in the calm, since on a busy fleet many cells would then stop for a reboot.

Five of six may now hold a recovery election. Spin checks that and the bench, in up to 12.8 million states, and rejects four of six.

### A wrong guess

To remove one voter needs no joint membership in Raft, which would save a round. Here it loses writes. Three of the five may commit while the others have yet to apply the change, and those three then pass for half of six in a recovery election.
Spin shows it as broken variant 20. Our first model missed it: its leaders append nothing after a change, so it takes a second candidate.

## The burst

A spare voter helps only if nothing waits for it. Three rules see to that, in `replica/passing.go`:

1. Heartbeats say how tired a voter is. Within a region the fresher stands first. One whose work is late leaves the heirs to its neighbour, reads no values ahead, and applies nothing until the bench is done.
2. A new leader that starved handed over to a fresh neighbour at once. **That [lost on real machines](new-layout-on-real-machines.md#the-slice), and is gone.** The figures below have it.
3. The leader passes over a follower that lacks an entry 0.4 s after its commit, or is the only tired one. Heirs send it no copies, and its log waits until the burst is over.
   If first writes queue for as long, bytes are the limit, and it passes over whichever is furthest behind.

## Figures

    kestrel drill region-dark --sites 5,8,4 --records 85000 --writes 1000 --site-cpu 1 --warmup 0s --calm 1s --fault-for 1s --slow-survivor near

One cell of 25,000 records is lost. Each figure is the write gap at p99 in one run, in seconds, on four cores of a busy machine. The rules were not measured apart, and these runs lack the last sentence of the third.

| The slow survivor, at 0.1 of a core | `2-2-1`, with the rules | `1-2-2`, with them | Six, with only the bench | Six, with both |
|---|---|---|---|---|
| None | | | | 2.89, 2.43, 2.48 |
| The near follower | 3.43 | 2.67 | 2.82 | 2.57, 2.47, 2.95 |
| A far follower | | | | 2.51 |
| The next leader | | | 4.08 | 3.32 |

With `--site-cpu 0.6` the slow one has 0.06 of a core, which is less than its calm takes:

| The slow survivor | `2-2-1`, without the rules | Six, with only the bench | Six, with both |
|---|---|---|---|
| None | 2.49 | 2.54 | |
| The near follower | 5.12 | 4.35 | 4.23, 4.40 |
| A far follower | 3.93 | 2.72 | |
| The next leader | | 5.91 | |

The 4.40 ran beside another drill, and the 4.23 before a tired voter put off applying.

**A follower that cannot even keep up with the calm still adds two thirds to the gap.** It took up to 0.9 s for each answer, and four rounds need it: the vote, the leader's first entry, and the two of the bench.
Two of those could go, if the bench were one entry that left with the first, and if a recovery election counted a change that it has not applied. That needs a new model. The vote would remain, as it does with `2-2-1`.

## Narrow links

    kestrel drill region-dark --sites 5,10,10 --sites-per-cell 1 --records 111000 --writes 667 --value-bytes 4096 --site-bandwidth 100Mbit --rest-limit 0 --wanted 0.01 --warmup 3s --calm 2s --fault-for 1s

That is the workload Heavy with **a third of its records and writes,** on four cores, in the layout that it comes to rest in. By its bytes, the limit is 3.1 s with three copies and 3.4 s with four. Each row is one run.

| Voters | Write gap p50 / p99, s | Wanted records, p99 | Others' stall p99 | Drops at uplinks | The calm's bytes, MB/s |
|---|---|---|---|---|---|
| `2-2-1` | 3.33 / 5.75 | 4.52 | 0.71 | 127,162 | 9.7 |
| Six | 4.01 / 6.80 | 5.54 | 1.16 | 169,710 | 13.5 |
| **Six, passing one over when first writes queue** | 3.51 / 5.18 | 3.56 | 1.15 | 215,655 | |

**At this rate the whole of Heavy would take 12 s or more, and miss its 10 s.** It was not run. The uplinks overflow, and wanted records wait as long as the rest, so we suspect connections that stand after a loss. That was not traced.
With a third of the bandwidth too, six voters did not finish the set-up in its 82 s, and 244 records changed owner in it. Five were not tried there.

## The price

A write crosses six links in place of five, and a burst's value five in place of four, unless a voter is passed over. A calm write needs both voters of the nearest region.
With 1.6 s added to every round trip, leaders of six gave way more often than those of five, for commits that were only starting slowly. A leader now stays unless the gain also pays for an election at that round trip.

**A cell of six on small nodes saves fewer large writes, and fewer still when it is offered too many.** `density/far-voter-falls-behind` offers 600 writes of 16 KiB a second to nodes of 256 MB. Five voters saved them all, with one follower behind.
Six saved 291 to 322 in three runs, and refused the rest, so the case gave no verdict. At 400 they saved all, and failed over in 2.0 s. Relaying for both far voters did not help. The cause was not traced, and the case still runs with five.
