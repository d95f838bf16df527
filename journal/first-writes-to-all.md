# Heirs send their first writes to every survivor

## The problem

A full cell's burst is 14 MB of values out and 14 MB of first writes in. The leader and its neighbour each sent 21 MB of that, while 40 heirs sent 0.35 MB each.
[Smaller cells](spreading-the-burst.md) divide it, but cost a third more all day, and collapsed at 3,000 sites. So we kept the cells, and moved work from the voters to the heirs.

## What the fleet's logs showed

One run at 3,000 sites had taken 4.99 s where 0.5.0 took 3.68. We took that for a regression. The next pair of runs gave 3.30 and 4.02 s, so it was mostly the machines: the three
slow cells had their leaders on three machines of one region. But the logs did show work that had no place in the burst. None of these changes was timed by itself; a test counts each.

| Finding | Change |
|---|---|
| Ten lost cells logged 96 proposals that ended owners, about one for each sponsor's datagram. Each was dealt to 64 heirs or more, who each got a page and sent a frame | An expiry waits for other missed owners, for at most a third of its hold. The drills now have one entry |
| The end of a mere standby held all of a cell's answers for 0.25 s | It goes with an owner's, or once its belief has ended |
| Dropping a silent voter had moved from 4 s to 2.4 s, and each change of voters forced a checkpoint. All three survivors wrote the burst to their stores while it was still arriving | That checkpoint waits, unless there is a learner or no leader |
| Seven of ten cells had their third voter in one region, although three regions were equally near | They take turns wherever that slows no calm write |
| With cells of five, 105 leaders gave way in 20 s. In the first 12 s, about four in five named no voter of their own region, and so sent the load abroad | A starved leader stays if its neighbour is short of time too, or its predecessor gave way within a minute |
| No heir kept a connection to the next leader | See below |

## The floor

| KiB sent for a record of 1 KiB | Before | Now |
|---|---|---|
| The leader | 1.5 | 0.5 |
| Its neighbour | 1.5 | 0.5 |
| An heir's node | 1 | 3 |

Each voter must still receive 1 KiB. At 100 Mbit/s, 7 MB of values take 0.6 s from 1.55 s on, and the last write 0.13 s more: 2.3 s, where it was 3.45.
The test network limits only what a site sends. **Where a voter's downlink is as narrow, the floor is 3.0 s.**

A voter's processor time, in ms for 13,000 records, from the deal on. These are single profiles at 15% of a core, on a crowded machine; the floor is our estimate for warm caches.

| | Floor | The leader, first prototype | Now |
|---|---|---|---|
| The deal | 10 | 22 | 18 |
| Values: reading, pages, sending, with the answers | 5 | 65 | 20 |
| Receiving | 8 | 20 | 24 |
| Proposing and the log | 5 | 21 | 15 |
| Applying | 20 | 45 | 38 |
| Page faults | 7 | 34 | 26 |
| Collection | 0 | 16 | 0 |
| Its other work, and the scheduler | | 40 | 30 |
| All | 55 | 260 | 170 |

That is 13 µs a record against a floor of 4, and the two followers are now within a fifth of the leader. A gap of 2.1 s allows about 75 ms. What is left is cache misses and fresh pages,
for work that every replica must do. So **full cells cannot meet that target** without dividing the cell.

## The design

A replica in the successor region tells its near subscribers which voters would survive. Their nodes keep connections to those, and pad the distant one with 384 KiB.
Once a survivor leads, a node sends each frame of first writes to all of them. The leader's append has the entry's header, the frame's name and a checksum. A follower
joins the two in the memory in which the frame came, so Raft sees only whole entries. If no copy has come for a round trip and 50 ms, it asks the leader for what it lacks.

The leader's link is then free, so both near voters push values. A leader that is short of processor time has not queued its share when the first writes come, and sends those subscribers to its neighbour.

## Figures

    taskset -c 0-15 kestrel drill region-dark --regions 3 --sites 80 --records 156000 --writes 7920 --site-cpu 0.15

On an idle machine of 32 cores. Every run passed. The second row ran on another such machine.

| Write gap p99, s | 15% of a core | 100 Mbit/s | Stall p99 in each, s |
|---|---|---|---|
| 0.5.0 | 5.84 | 4.53 | 0.76; 0.76 |
| `d028d2db`, before all this | 3.69 | 5.36 | 0.30; 1.05 |
| `a32bf350` | 2.70, 2.67, 2.55 | 2.87, 3.06, 2.75 | 0.38, 0.32, 0.34; 0.55, 0.68, 0.59 |
| Without prepared connections, copies or shared values | 3.14 | | 0.39 |
| With collection as usual | 2.95 | | 0.39 |
| With cells of ten, for 6.0 cores in the calm against 4.5 | 2.30 | | 0.30 |

On the workload beside etcd, one run each, it took 2.18 s and 0.5.0 took 2.52.

The rest are single runs with one full cell and 40 heirs, on five crowded cores. The *tail* is the gap at p99 less the expiry's proposal.

| Step, at 15% of a core | Tail, s |
|---|---|
| The changes of the first table | 2.56 |
| Copies, and values from both voters | 2.04 |
| Values read ahead in runs, heirs divided evenly, and collection put off | 1.62 |
| A busy leader leaves its values to its neighbour | 1.65, with values delivered 0.5 s sooner |
| The leader makes entries in place, and values that were read ahead stay in their records | 1.22 |

| Tail, s | Without copies | With |
|---|---|---|
| No limit | 0.50 | 0.49 |
| 1% loss | 0.64 | 0.65, 0.64 |
| Three heirs, 4,000 records | 0.44, 0.37 | 0.41, 0.41 |

## The region's return

At 100 Mbit/s, two snapshots filled the leader's uplink and its far connection stood still. The cell's writes took up to 4.9 s, and the leader gave way. Pacing the chunks by the lateness of commits
left 1.5 to 4.6 s in four runs, since each chunk of 2 MB overflowed the queue by itself. With chunks of a tenth of a second's worth, one run had no such write over 0.4 s.
Its traffic ended before the copies did, and the full drill's stalls are still over their target.

## What lost

| Idea | Result |
|---|---|
| One page of values in flight, acknowledged by its node | At 100 Mbit/s, tails of 1.01, 1.00 and 1.01 s against 1.29, 1.43 and 1.70: no connection falls behind. Two pages gave 1.22. But it works because the test network has no delay inside a region. With 10 ms, or busy heirs, it would hold a wide link to 13 MB/s. It is in `experiments/burstpaths` |
| Pages of 40 KiB | 1.07 s against 1.00 |
| A least retransmission timeout of 15 ms | One heir's connection stood for 3 s |
| Huge pages, or faulting a range at once | 6 to 9 ms for 16 MB, against 7 to 9 |
| Copies to the far voter without limit | Three heirs took 0.47 s for their first writes, on crowded cores. A node now copies only what its padding has made room for |

## Wrong guesses

- The first prototype abridged the entries of every Raft message. An answer to a read index has entries too, and leaders stopped on them. One lost cell had not shown that; four runs of the full drill failed.
- We first counted over forty expiries for each lost cell, and a commit's message says so. That count took in the rest of the fleet. About ten dealt records.
- We expected reading in runs to make reading ahead nearly free. It fell from 50 to 35 ms: the rest is the store's blocks, in fresh memory.
- Heirs that chose a near voter by lot ended mostly at the leader. We think that the other had passed for unfit during the election. They now stay with a voter that their place in the region names.

## On congested links

A collapsed fleet sent 125 MB/s of replies and received 78. A subscription left its replica after 3 s without a page of its own, although pages for its node's other sessions were arriving, and had its window sent again.
It now stays while any come. Most sessions also seemed silent there, and each survey visited all their records, which cost as much as applying the log. Plain records are now counted at once. Neither change has been timed.

## Not solved

With cells of five, 180 sites and 1% loss inside regions too, a build with this design took 3.24, 3.35 and 3.42 s, where one from just before took 2.74 and 3.00. Other changes lie between the two.
With 34 sites and only this design switched, tails were 0.85, 0.79 and 0.84 s with it, and 0.74, 0.97 and 0.80 without. Shared values made no difference either. So the cause is unknown. A commit now
waits for the slowest heir's copies, and that may tell only among more cells.

Where links are congested, leaders still give way in turn: 381 times in one collapsed run. The load lengthens each leader's round trips, just as a bad link would.
