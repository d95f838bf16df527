# Time for work on a lossy way

## The problem

Under heavy loss an owner now and then kept its record for 16 to 20 s and saw no write saved. We traced every touch, answer, write and expiry of 174 owners.
The writes were in fact saved. But each answer came just after a doubt, in which the owner had given the write up, and the same answer bought a new permit.

There was a rule for that, *probation*: after a lapse, a lossy way earned only trials. It had four holes.

1. The way seldom counted as lossy. That needed two datagrams lost in a row and a failing panel, and ended after eight good ones. At 20% loss each way it came and went, and links that flap never had it.
2. A trial counted from its asking, so one at 11.9 s ran to 15.9.
3. Each move began a new trial, and a guest with a TTL of 10 s earned 11 s whenever the new node had not yet complained.
4. The cell dated a touch by an earlier one that might have been seconds on its way, or that it had forgotten.

## The rule

On a lossy way a node asks for no time beyond one moment, `workBy`. Only *work* puts that off: the session has believed since before anything that now waits was sent.
The node tells the client what is left, and the client tells any other node. A session that is still attached 2 s past that moment has outlived an outage of its cell, and gets 7 s.

A lane is lossy once two losses come within three datagrams, or a silence lasts half as long again as the run before it. Sixteen in a row end that. One lossy lane is enough.
A touch is dated by the quickest of the last 11 s.

## Simulated first

`TestAnOwnerOnALossyWayWritesOrGoes` adds to the scripts' stage an owner that writes, gives up in doubt and moves, and connections that double their waits.
That is harsher than ours, whose waits have a cap. Of 1,000 owners in 35 s, half of them with round trips of 1 s:

| Loss each way | Late before | The longest | Late after | The longest | Ended before | Ended after |
|---|---|---|---|---|---|---|
| 20% | 16 | 30.0 s | 0 | 12.9 s | 92 | 345 |
| 30% | 29 | 25.2 s | 0 | 13.9 s | 588 | 564 |
| 40% | 9 | 19.8 s | 0 | 14.9 s | 803 | 797 |
| 60% | 4 | 17.8 s | 0 | 14.7 s | 998 | 998 |

**The price is more failovers at 20% loss,** where the way did not count as lossy before. Without moves they rose from 131 to 241.

| Step, each with those above | Late of 4,000 |
|---|---|
| Probation | 58 |
| `workBy`, a quicker test for loss, and the client says for how long it has been blocked | 6 |
| It passes on the time left instead, one lossy lane is enough, and a silence can make it so | 3 |
| No dating by a touch that is over 11 s old | 0 |

With links that are down for 2 s in every 3, the rule for silences took 9 late owners of 500 to none. With 3 s in every 4 it took 27 to 15.

On real processes `slow-lossy-region-writes-on` then passed 9 runs of 9, and `stuttering-leader-excuses-lossy-owner` 5 of 5. The latter had failed on a swamped machine, and still could.
`flapping-region-writes-on` took 19.5 s once before the rule for silences, and passed 6 runs after it.

## What failed

- *Telling the next node only how long the session has been blocked.* The true moment creeps on while the session stays blocked, so the next node both ended it early and took it for one that had outlived an outage.
- *Counting a run from an answer that was only overtaken.* A starved node answers out of order. The simulator then found its way lossy and narrow at once, and ended a healthy waiter. A late answer now undoes both verdicts.
- *Giving a new session only its trial.* Three of 5,000 seeds ended one before it could work. It now gets 7 s from its first answer.
- *Taking a way for lossy after 2 s of silence, not 4.* It did not save the seed that it was for.
- *The rule on every way* was not tried. A write that waits looks the same in a busy cell, and overload would then evict.

## Work that the node could not see

The rule ended healthy owners in two ways. In both, a TTL no longer fitted before `workBy`, so the node confirmed nothing, and concluded that the session did not work.

- **After a move.** We listed the owners ended at 20% loss: of 45, 17 had seen a write saved within 4.2 s. Most had a long TTL and had moved. They still believed on the old node's word, and wrote until the end.
  The first renewal at a new node now says how long that belief lasts.
- **After a storm and an outage** of under 4 s, in seed 8 of the simulator. The cell came back 1.7 s before `workBy`. Touches were answered in 0.25 s, but the way counted as lossy for 3.2 s more, and they asked for 1561, 400, 0 and 0 ms.
  A prompt answer now counts as work once two lanes have lost nothing for 1.6 s.

| Of 1,000 owners | Ended at 20% loss | At 30% | Longest without a write at 30% |
|---|---|---|---|
| Before | 387 | 602 | 13.9 s |
| **Both changes** | 315 | 504 | 13.9 s |
| And 10 s from the last write's answer, if that is more | 292 | 490 | 13.9 s |
| Or 11 s from it | 243 | 481 | 15.03 s |
| The same, with the node guessing the belief | 230 | 479 | 19.2 s |

The second change alone moves none of these. The third row was not worth another rule. Taking a session for one that has outlived an outage after 0.5 s, not 2, also saved seed 8, but a slow commit looks the same.
So failovers at 20% loss are still over three times as many as with probation. Nearly all are of owners whose round trips take 1 s as well.
Owners that last longer also meet the fault below: with writes that can be overtaken, one of 1,000 at 40% loss now takes 15.9 s, where the longest was 14.9.

## What is left

A node that hears almost nothing cannot tell loss from one outage for the first 3 to 6 s. If a touch passes in that time while a write stays stuck, it earns a whole permit.
Over other seeds that made about 1 owner in 1,000 late at 60% loss, once by 6 s, and 1 in 15 of those with such writes on links that are down for 3 s in every 4. A touch overtakes only a write that has yet to leave its node, or is sent again.

`blips-evict-long-ttls` is not cured. On shared cores it failed 2 runs of 5 with the last two changes, and none of 5 without. Both only give more time, so we take that for chance, but have not shown it.
Owners were ended after 6 to 11 s without a write. We tried the table's third row for it, which [went in later](budget-of-a-failover.md#evictions-under-blips), but with 13 cases on three cores.
It then failed 5 of 6, and `stuttering-leader-excuses-lossy-owner` took 15.8 s. Those runs cannot tell the change from the crowding.

Clients of 0.5.0 and Python's HTTP client pass no time on, so each of their moves still buys a trial. They bring no belief either.
Of 150 such simulated owners at 60% loss, one took 17.3 s (`TestAClientThatPassesNoTimeOnStillGoesLateOnALossyWay`). None was late in the other five weathers.

## A fault that the traces showed besides

`healed-split-evicts-long-ttls` lost one lease of 81, and not through its split. A guest with a TTL of 7 s had moved in. Until an answer it could ask only for a trial, which added nothing to its permit.
So no touch was due, no answer came, and the permit ran out on sound links. A touch is now due whenever the controller has earned one, whatever the answers allow. `TestAGuestThatMovesInStaysConfirmed` failed before.
