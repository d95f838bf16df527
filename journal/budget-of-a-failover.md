# Where the 15 s go

## The problem

Three cases missed promise 3 now and then: `heavy-loss-keeps-leases`, `long-ttl-hardly-hears` and `slow-disks-delay-long-ttls`. We had blamed the time that a node asks for on a lossy way.
Ten copies side by side on four cores, with every touch, answer, expiry and change of leader traced, missed by up to 2.7 s within minutes. **In every miss the permit had ended in time. The cell was late in acting on that.**

## The budget

A failover ends at the later of two times, counted from the owner's last write.

| Path | Parts | Sum |
|---|---|---|
| The permit | One more touch, 3 s; the permit and drift, 10.3; the expiry and the grant, 0.3 | 13.6 s |
| The cell | A leader that commits, after *t*; its 4 s of service; 2 s for a stale touch; the expiry and the grant | *t* + 6.3 s |
| On slow disks | Two syncs until the last touch is seen, and two for the expiry | 14 s with syncs of 3.5 s |

So a fault that also strikes the leader must leave a working one within 8.5 s. Nothing held it to that.

## A leader in the lossy region

Leadership follows the writers, so it is often in the region that turns lossy. It stayed there for up to 12 s, committing now and then.

- Each gap in the heartbeats counted as 150 ms, so heavy loss looked like a round trip of 0.6 s. A successor had to be three times quicker, and a far one was not.
- A leader that had given way took that back when the figures wavered, and so called off the election.
- Its neighbour had the best rank, and the same links.
- At 90% loss the gaps run together, and a link looked sound.

A leader now says that it is *lossy* when every majority needs a link with three gaps in 16, or it has lost its majority twice in 4 s. It gives way at once to any voter whose majority has lost nothing, keeps its word, and its region stands last.

| Simulated, 60 seeds: until another region leads | Before: median, longest | After |
|---|---|---|
| 60% of what the region sends is lost | 4.6 s, 13.7 s | 3.9 s, 7.6 s |
| 60% of what comes to it | 4.4 s, 7.3 s | 3.7 s, 5.3 s |
| 90% of what comes to it | 7.0 s, 30.7 s | 4.6 s, 14.1 s. Three took over 8.5 |

Keeping its word and blaming the region, without the new offer, gained nothing: 14.6 s in the first row. Counting two long gaps as three gave 14.7 s in the third, and is not in. At first a leader's own pause counted too, and with one blip deposed it.
The simulator's streams do not back off as TCP does, so a real leader at 90% is also deposed for its clogged connections.
**The price:** with 10% loss on every link, two cells had 17 elections in five minutes, not 12. With 5% they had three, and with 3% none, as before.

## Time that was counted twice

| What bought time | Rule | Gain |
|---|---|---|
| A touch leaves no receipt, so an unanswered one is saved again. A guest's first could not be dated, and its repeat 5.6 s later was a new trial | A touch left no later than any of its node's with the same or a higher number. Anchors belong to the node and the cell, and last a minute | That owner's 14.2 s would have been about 12 |
| A touch overtook a stuck write before the way counted as lossy | One loss is enough once a touch has overtaken a write that waited through it | Of 1,000 simulated owners on links that are down for 3 s in 4, none is late. It was 10 of 150. No more are ended |
| A stale touch after an outage earned 3 s more | 2 s. With 1 s, a test ended an owner whose way had just mended | 1 s in one trace of 14.4 |
| Any wake-up 15 ms late made a replica forget its service before then. On slow disks it learns 7 s late when a touch was due, and so served 4 s anew | It remembers its last 11 s of service | With the next two rows, the slowest of 30 simulated failovers went from 17.5 to 13.9 s |
| On slow disks every session looked late, which excused a busy cell for good | Lateness allows for the commit | |
| An expiry that a touch had voided barred the next until it was applied | The touch lifts the bar | |
| The embargo of a void expiry held back grants from entries *before* it | An answer waits only for the embargoes of what has been applied | 2.4 s in one trace of 15.1 |

## On real processes

Ten copies at a time on four cores of a crowded machine, at `2f699df7`. A run under loss has 45 owners.

| Case | Runs | Passed | Longest |
|---|---|---|---|
| `long-ttl-hardly-hears` | 18 | 18 | 13.6 s |
| `heavy-loss-keeps-leases` | 18 | 16 | 14.1 s. Two had no verdict: just after a heal, a new owner's first write waited on a connection that had backed off. That happened before too |
| `slow-disks-delay-long-ttls` | 18 | 17 | 13.5 s, and once **27.6** |
| `blips-evict-long-ttls` | 13 | 12 | The evicted owner had moved, and had seen no write saved for 9.1 s |

In that 27.6 s the healthy waiter was ended. It had changed nodes, and so had only trials. The leader proposed its expiry at the very moment that it answered one, ahead of the next touch.
Forgetting its service had likely hidden that race. A wait of 0.4 s after each answer passed 24 runs of 24, within 13.2 s.

`slow-disks-keep-late-owner` took 16.1 s in one run of six. A touch was 13 s on its way at round trips of 2 s, and a later one voided the expiry.

## A TTL, and not 6 to 10 s

In a healthy simulated fleet, an owner that died within 3 s of a region's loss was replaced in 1.9 to 3.2 s. So the nearness of the faults was not the cause. The audit's trace, and reading, gave these.

| Cause | Rule | Slowest in simulation |
|---|---|---|
| Stalls had bought patience, and a dark region kept it | A sponsor that hears nothing of a region where it has three nodes, while it hears two others, allows only the TTL | 7.0 to 2.7 s, with the next row. The median went from 6.2 to 2.2 |
| A node that woke judged its sponsors before it read their answers, and asked for a permit without supports | It judges them at its next renewals | Not measured alone |
| The audit's last round had left a gap of 17 s, which counted as lateness | A gap that lost packets, and is longer than any patience, earns none | 6.1 to 1.9 s |
| All three sendings of a withdrawal fell within 0.1 s, and were lost or ignored together | Five reminders follow, a second apart | 10.3 to 5.4 s after a blip of 1.5 s |
| A node that proved a crash told the sponsors to keep quiet. If its own word then failed, the permit had to run out | They are not told | From a whole permit to under 2 s |

**The price:** a region that is cut off for over a TTL now fails over even if it had earned patience. An owner that dies alone while others stall still waits up to 6 s, since it looks just like them.

## Evictions under blips

In a traced failure of `blips-evict-long-ttls`, a touch took 5.4 s. A write was answered at the same moment, but time counted from the touch's sending, and the owner was ended 6 s after that write.
A session that works now has 10 s from its last write's answer. That is the row of [an earlier table](lossy-ways.md#work-that-the-node-could-not-see) which we had thought not worth a rule.
At 20% loss it takes simulated failovers only from 306 in 1,000 to 291. Nearly all the rest have round trips of 1 s, and the rule that ended 92 left 16 unwritten for up to 30 s.

## Rare seeds

| Seed | Cause | Outcome |
|---|---|---|
| 4243 | The owner was cut off for 1.9 s, over its TTL. The check excuses that while the cell lacks a majority, but the voters heard one, of which one could not yet vote | Left. A wait after every outage would add to each failover that takes the leader along |
| 4669 | One entry released a record and ended the session | The check was wrong, and is mended |
| 4697 | Four dead sessions were late, and sponsors missed the only live one for a moment. That counted as all being late | Any touch that is in time shows that the cell serves |

At `2f699df7`, seeds 525, 1569 and 3749 of 5,000 fail the same check as 4243. In each, two sponsors had withdrawn, and a new leader acted on that at once.

## What is left

- Three of 12,000 simulated owners in the worst weather are late, by up to 2.3 s. In one the node took a write that had been given up for work. In another a fourth move, made after the time was up, earned a trial.
- **The excuse for swamped cells stays.** None of these rules tells a touch that waits for a processor from one that was never sent. While a thousand other nodes filled the machine, it held failovers for 24 to over 45 s.
