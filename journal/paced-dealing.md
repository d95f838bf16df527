# Dealing a burst as fast as heirs take it up

## The problem

A leader dealt all of a dead region's records in the entries right behind the expiry, in equal shares. On [the slice](slices-after-the-cure.md), a machine that had lost most of its time got a whole share and finished last.
So did the heirs that a slow voter fed. A record that somebody asked for waited in some heir's stream behind the whole inheritance: 15 s, like the rest.

## Options

| Option | Verdict |
|---|---|
| Deal everything, and take back what a slow heir has not been shown ([the design](provisional-grants.md#heirs)) | Not built. The proof must come from the slow heir's library, through its slow node. Values that are in its sockets cross a second link. It does nothing for wanted records, nor for a slow voter |
| A lane for wanted records in each queue: pushes, gateway, library, first writes | Not built. A stream is ordered by position, and confirmations wait for positions, so a grant cannot pass another there |
| Shares by how each node fares before the fault | Built, but it is only a guess. A node under a quota looks idle until the burst |
| **Keep the records in the cell, and deal them as heirs write** | Chosen |

The earlier page had put the last one aside, for its entry and round trip in each window. That cost is real, and is measured below. But one rule then does the work of four:

- Heirs share by what they take up, whatever makes one slow: its machine, its controller, its link, or the voter that it is fed by.
- An undealt record has no owner, so an acquire takes it at once, with the code that there was.
- Streams and queues hold one window. No heir is owed seconds of grants, or waits that long behind a barrier.
- Nothing is taken back, so there is no second believer to rule out, and each value crosses each link once.

## How it works

Each session's count of *unwritten* records follows from the state, so nothing new is saved. A deal names a window, and gives out records while the sum of those counts is below it.
It picks the heir with the least unwritten, its own and its site's, for its weight. The leader alone decides window and weights (`cell/pace.go`), and proposes the next deals as soon as the last are applied.
A new leader deals the rest at once.

Waiters' records are in an index, and go first. A read that finds an undealt record makes its replica tell the leader, which names the key in the next deal.
A lease's sequence already counts its writes, so busy records need no new field either.

## What each step gained

One cell loses 25,000 records of 1.3 kB, to eight heirs. All ran on four cores of a machine that was busy with other work, and each figure is one run. Runs of one build differ by up to 0.4 s.

    kestrel drill slow-heir --sites 5,10,2 --round-trip 80ms --records 85000 --writes 850 --value-bytes 1300 --site-cpu 0.3 --wanted 0.01 --fault-for 3s

`slow-heir` gives one heir's node a tenth of its share, and `region-dark` none. These are write gaps at p99, in seconds:

| Build | `region-dark` | Its wanted | `slow-heir` | Its wanted |
|---|---|---|---|---|
| All at once | 2.40 | 2.39 | 3.58 | 3.48 |
| A window of 8 MB, or what was lately written if that is more | 2.82 | 1.98 | 3.34, 3.51 | 2.15 |
| The sum of the two, and weights by what each site has written | 2.55 | 2.18 | 2.88 | 2.02 |
| And shares by load, and busy records first. The machine's load average was over 200 | | | 3.69, 3.25 | 2.34, 2.46 |
| And the window grows by the writes that overtake its deal. It was 165 | | | 2.98 | 2.36 |

The last build, with six voters, then ran in turn with one that lacks only the window:

| Build | `region-dark` | Its wanted | `slow-heir` | Its wanted | Its others' stall at p99 |
|---|---|---|---|---|---|
| No window | 2.61, 2.55 | 2.61, 2.51 | 4.58, 4.46 | 3.58, 4.37 | 1.62, 0.62 |
| **As it is** | 2.80, 2.76 | 2.10, 2.04 | 3.26, 3.40 | 2.39, 2.33 | 0.40, 0.37 |

So **a slow heir adds 16 to 23% where it added 75%, and the window costs a quick cell 0.2 s.** The target is 20%.
Shares by load gain nothing here, since a quota does not show before the burst. Neither they nor the order of busy records were measured alone.

With 15,000 records, `--records 51000 --writes 500 --capacity 40000`, and six voters. Two runs each, in turn:

| Heirs | `--site-cpu 0.15` | Its wanted | `--site-bandwidth 100Mbit` | Its wanted |
|---|---|---|---|---|
| No window | 3.93, 4.04 | 4.00, 3.08 | 3.05, 2.87 | 2.68, 2.70 |
| **A window** | 3.76, 3.66 | 3.63, 3.14 | 3.29, 3.26 | 2.36, 2.17 |
| A window, and heirs at the voters' sites first | 4.53, 3.41 | 3.09, 2.53 | 9.12, 7.18 | 2.56, 3.22 |

On narrow links the window costs 0.3 s, presumably because links rest between two deals. Waiters' grants got pages of their own after these runs.

On virtual time, with one of six heirs behind 16 Mbit/s and 32 MB to deal, the longest gap was 13.5 s without window and weights, and 4.7 to 5.3 s with them. That heir gets 84 of 2,000 records (`TestVirtualASlowHeirGetsLess`).

## Heirs at the voters' sites

A value that is granted at a voter's own site crosses no link, and its first write has one copy fewer to send. But the heirs' nodes send first writes to every survivor, so two sites then send all that eight did.
That more than doubles the gap on narrow links, as the last row shows, and gains nothing certain where processors are the limit. It stays in `experiments/heirs-at-voters.patch`.

## On the slice

The first build with a window ran four times on 67 machines, with other changes beside it. The gap at p99 was 8.66, 7.86, 5.19 and 6.17 s, against 7.69 s in one run before.
**Wanted records took 3.37 s at the median and 6.30 s at p99,** where all took 5.26 and 8.66. The target of 2.5 s is missed.

That was [traced later](a-burst-in-a-slow-cell.md#wanted-records). By reading, a node that asks has to find and dial the cell's new leader first, so its acquire arrives after the first deal. It and the first write then each wait for a commit behind a window of others' writes.

In those runs the table of the last cells has up to six ending within 0.2 s of each other, and we looked for a timer that they share. The leaders' logs of a later run show that two of them had dealt everything 3 and 5 s before.
The table files a record under the cell of its owner's site, and handoffs give most sites a few records of other cells. So the slowest cell's time probably shows in the other rows.

On the grown fleet a later build had a gap of 5.6 s at the median and 16.5 s at p99, and an heir was evicted in a cell whose commits took 3 s. The window does not protect such a cell for long, since all must be dealt by 9 s.
By reading, it also took that cell's heirs for stuck, and tripled. It now waits for three commits before it does, which only a unit test has checked.

## Wrong guesses

- A window that is the larger of 8 MB and what was lately written does not double: after the first round trip the two are equal.
- Equal queues are not enough. The slow heir was topped up to the others' level in each round, and the burst ended as it worked off the last. Weights by what it has written ended that.
- A window that grows by the writes which overtake its deal saves a round trip. But the first such deal has no weights yet, and gave the slow heir 155 records in place of 84, and a gap of 7 s. It now grows so only with weights.
- Heirs need not write, and one that does not would have held the first window for 1.3 s. Its node now reports the delivery, behind any first writes.
  One such heir was then dealt 36 MB in 0.61 s, where all at once takes a commit.
- A deal that waits for room for 128 records never gave out a burst's last few if heirs were stuck. A seeded test of reads found that.
- The search for busy records divided its limit by the number of ended sessions, and a restart forgets those that have no record left. Replicas could have differed in a very large burst. Reading found that, and a test has it.
- A first test put 64 MB on virtual links of 100 Mbit/s. It dropped millions of packets and failed with either build, for 2 to 6 minutes a run, and told nothing.

## What is left

- **A slow heir keeps its part of the first window.** In a burst of under 10 MB, that is all that it gets, and only its load before the fault lessens it.
- **A cell that is short of room has no window.** Surveyors move room only for records that a deal has passed over, and then just enough, so there would be no choice of heirs. Waiters still go first.
  Capacity is still [divided among cells in advance](calling-for-room.md). To offer the same room to several cells needs a way to give back the excess, and this design has none.
- The records of a crashed or closed session have no window. Nor do those of an expiry that a follower proposes, since the leader does not know how long they have waited.
- A wanted record does not pass others in the cell's log, or in a node's queue of first writes.
- Unwritten records from an earlier failover count against their site when heirs are compared.

## The runs with a slow heir

These are write gaps at p99, of each run, for 25,000 records of one cell on four shared cores:

    kestrel drill slow-heir --sites 5,10,2 --round-trip 80ms --records 85000 --writes 850 --value-bytes 1300 --site-cpu 0.3 --wanted 0.01 --fault-for 3s --rest-limit 0

| Drill | All records | Wanted records |
|---|---|---|
| `region-dark` | 5.7, 3.0 and 3.1 s | 4.1, 2.1 and 2.1 s |
| `slow-heir`, in which one heir has a tenth of the others' processor time | 4.1 and 3.8 s | 3.4 and 2.3 s |

On 67 busy machines wanted records took 6.3 s, and all records 8.7 s.
