# The slowest survivor sets the pace

## How we knew

The [grown fleet](fleets-with-permits.md) moved 1.3 million records with a write gap of 3.8 s at p50 and 28 s at p99. It had 40 lost cells of about 33,000 records and 43 MB each.
Its logs, and each heir's last grant and write, cleared most of our suspects.

| Suspect | What the logs say |
|---|---|
| Leaders that give way in turn | Each lost cell had one election, and kept that leader while the region was dark. Other cells' leaders gave way 18 times, 13 of them on a survivor's machine |
| Several new leaders on one machine | None had two. Fifteen had two or three survivors, of quick cells as well as slow |
| Repair's snapshots | No cell installed one before 19.5 s |
| A slow expiry | It took several entries in many cells, but those of the slow cells were all committed by 3.6 s |
| Heirs ended because of their grants | Two sessions of one slow cell, after 13 s. So a result, and no cause |

| Cells | Last grant, s | Last first write, s |
|---|---|---|
| 34 | 2.9 to 7.1 | 3.7 to 8.6 |
| 2 | 8.6, 9.6 | 10.2, 10.3 |
| 4 | 8.1, 13.8, 15.6, 12.5 | 13.2, 14.3, 22.3, 30.3 |

In three of the last four, **the leader's neighbour was on the busiest machine of its region.** The fourth's was on one whose own leaders were giving way before the burst.
With two voters lost, every commit needs all three others. And the neighbour had the most to do.

## The floor

Each value crosses four links: once to its heir, and as a first write to three voters. That is 6.9 GB, nearly all from the 112 machines of three regions.

| At 350 Mbit/s, less the calm's traffic | Bytes | Write gap, with 1.7 s of timers and round trips |
|---|---|---|
| A mean machine, with a near voter and its share of heirs, sends | 68 MB | 4.2 s |
| The same on the fullest link, which had 124 Mbit/s to spare | 68 MB | 6.1 s |
| One with three survivors receives, if that is as narrow | 144 MB | 7 s |

So those machines allow 5 s only just, and only if none is slower than the mean.

## One such cell

    kestrel drill region-dark --regions 3 --sites 5,15,5 --sites-per-cell 5 --controllers 10 --records 167000 --writes 4100 --value-bytes 200 --max-value-bytes 4096

A slow voter had its control group cut to a share of a core just before the fault. The calm takes about half of 12%. Nodes logged their bytes and positions five times a second.
Each figure is one run on six cores of a crowded machine, with the data in memory, and ended before its verdict. It is the time until the drill saw the *last* first write, in seconds, which is up to 0.2 s late. Each row adds to the one above.

| | Neighbour at 12% | Leader at 12% | All three at 20% | 100 Mbit/s | 350 Mbit/s |
|---|---|---|---|---|---|
| `066ecc0c` | 10.8 | 6.4 | 6.3 | 8.3 | 3.3 |
| 1. Work goes only to an idle voter | **3.5** | 8.6 | 5.4 | **5.0** | |
| 2. A late append costs only its own bytes | | 8.2 | | | |
| 3. Pauses last as long as the burst | | 6.0 | 5.2 | 4.7 | |
| 4. All deals go at once | | 5.5 | | | 3.0 |
| 5. A large cell's heirs copy everything | 3.4 | **4.5** | | 4.9 | **2.7** |
| By the bytes | | | | 3.4 | 2.2 |

A slow far voter took 3.8 s from the start. It only receives, logs and applies, so that is about the floor for the first two columns.

1. A leader [sent its subscribers to its neighbour](first-writes-to-all.md) as soon as first writes came. That suits 14 MB, which a quick leader has queued by then. With 43 MB the neighbour sent 34 to 41,
   and a slow one was still pushing at 10.3 s, while the leader had been idle since 1.9. Now heartbeats say who has run out of work, and a voter that has been behind for 0.1 s sends its subscribers there.
   Only an idle neighbour relays appends. Pages are made as the link takes them, so that few are stuck in a slow voter's queue.
2. At 100 Mbit/s one relayed append was stuck behind the neighbour's values. After 1.5 s the far voter refused the 144 that it held, and **the leader sent all 46 MB again**, although the heirs had copied them there.
   We take that for the fleet's 18 s between grants and writes, but its logs cannot show it. With a slow leader, appends vanished too, we think while the follower stood against it.
   Now a follower keeps what it has in both cases. The slow leader sent 35 MB in place of 84.
3. Checkpoints, garbage collection, values that were read ahead, and copies were each put off or kept for 2 to 4 s. So a voter that was late got more to do. They now follow the burst's own work.
4. Sixteen deals were proposed at once, which is 32,768 records. The last 632 were dealt behind the first writes of all the rest. Over half of the fleet's cells had 34,400.
5. An heir copied to the far voter only what its prepared window held. The sooner values came, the more of them therefore went through the leader: 29 MB, and now 5.

With all these and the turns below, one run to its end had both the slow neighbour and 350 Mbit/s. It passed in 3.78 s, with no doubt, no failed write and no further election in the burst.

## Turns again

On a full uplink, the leader's connection to the far voter stood for up to 0.8 s, while its short ones to the heirs kept the queue full. [Turns](narrow-links.md) had cured that, and were deleted when cells had five sites. They are back.
These have one cell of 20 ordinary sites and 40 heirs, and give the time from the expiry's proposal to the last first write.

| Tail, s | 100 Mbit/s | With 2 ms inside regions | 2 ms and 1% loss, with no limit | 15% of a core |
|---|---|---|---|---|
| `066ecc0c` | 1.70 | | | 1.23, 1.19, 1.19 |
| The five changes | 1.58, 1.65 | 1.60 | 0.79 | |
| **And two turns** | 1.36, 1.18 | 1.32 | 0.81 | 1.29, 1.21, 1.16 |
| One turn | 1.22, 1.26 | | | |
| Two, and each 64 KiB waits for its acknowledgement | 1.35, 1.24, 1.29 | 1.26 | 0.94 | |

The large cell at 100 Mbit/s went from 4.9 to 4.6 s, and with its slow neighbour from 3.4 to 3.7. Whole regions ran on a machine of 32 cores, with the two limits side by side on half each. All passed.

    kestrel drill region-dark --regions 3 --sites 80 --records 156000 --writes 7920

| Write gap p99, s | `--site-bandwidth 100Mbit` | `--site-cpu 0.15` |
|---|---|---|
| The five changes | 3.10, 2.72, 3.69 | 5.40, 2.72, 2.91 |
| And turns | 2.86, 2.65, 2.66 | 2.85, 3.09, 2.84 |

Both still miss their targets of 2.4 and 2.1 s. **Nothing here helps where all voters are equally short of time, and the burst is brief.** On narrow links we suspect the heirs, whose prepared windows overflow their own queues.

## The fleet again

One run at `168ae67e`, again on 256 machines, had no violation and no false failover. **It still missed:** the write gap was 3.84 s at p50 and 17.3 s at p99, and the last grant came at 14.6 s.
There were 11,368 failed writes and 398,645 doubts. It counts as failed, for 36 records that had other owners in the set-up and two refused searches.

| Cells | Last grant, s | Last first write, s | On the busiest machine of its region |
|---|---|---|---|
| 36 | 2.9 to 8.6 | 3.6 to 9.7 | No survivor |
| 1 | 8.9 | 11.0 | The far voter |
| 3 | 10.3, 14.3, 14.5 | 11.4, 18.4, 19.6 | **The leader** |

Those machines used 3.7 to 3.8 of their four cores. This time none had a neighbour, so the run does not test the first change, and chance may explain the gain. The median did not move.
The leader stays the slowest voter if it began so. We would next have a strained voter stand after its neighbour, since a slow follower costs less.

## Cells and machines

A cell's size [already follows its bytes](cell-size.md#cells-that-grow): a region adds cells until each has about 32 MiB of burst. That would give this fleet about 1,400 cells of two sites.
The drill's fault comes before that, and one region had just begun when the run ended. **No fleet has run with so many cells.** We changed no default.

A near voter sends half of its cell's values and receives all of them. So for a gap of 5 s, its link should carry those in 3 s with what the calm leaves, and it needs about 15 µs of a core for each record in that time.
That must hold for the *slowest* machine: one survivor has 2.5% of this fleet's burst, so a single slow one decides the p99.

## What stopped us

- A slow survivor must still receive and log every byte. A cell could do without it only by committing in one region.
- Three regions take all of a dark region's cells, and heirs on a slow machine get as many records as any. In the fleet those were 2 to 3 s later than their cell's other heirs.

## Wrong guesses and losses

- We had blamed the links and the leaders. The links set the median, but the tail was four followers.
- With all three voters at 15% of a core, the first change took 8.0 s against 6.7, in one run each. A leader that is as slow as its neighbour is no longer relieved.
- The first change alone made a slow leader worse: values came sooner, so fewer were copied.
