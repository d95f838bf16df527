# Two timers: deal the records while the old belief runs out

## The problem

In 0.3.0 everything waited for the TTL. At 1.7 s the voters reported, and only then came a report's way to the leader, a commit, the deal,
the values' way to the heirs and the first writes: three round trips and all the burst's work, one after another. Yet only the last
step has to wait for the old owner to stop believing.

## What we built

A voter may report a session up to 300 ms early, and says how much of the TTL is left. The leader puts the longest remainder of its majority
into the expiry entry, as a *hold*. The entry commits and applies at once, and the grants travel with their values. Every reply that a replica sends
after applying it says how long the hold still runs, and the heir's **node** keeps the reply that long.

- Each replica counts the hold from when it first had the entry, which is never before the leader proposed it. No clocks are compared.
- The node holds, not the client library, so clients of 0.3.0, Python and HTTP are covered unchanged.
- A replica that starts from a checkpoint may have missed a hold, and so assumes the longest.

A report ends a voter's acknowledgements, so an early one shortens the blip that a session survives. We therefore report early only if the session's
*relay* has fallen silent too, which is what a dark region looks like. A single site's death waits for the whole TTL.

## Checked before it was built

`models/expiry.pml` gained early reports and the hold: 2.3 million states, and no two believers. It rejects a variant in which the heirs do not wait.
The simulator's rule of one believer now looks at when a grant is *handed over*, not when it is applied, and a planted bug that ignores the hold fails it.

## Options

| Option | Verdict |
|---|---|
| Report at a fixed 1.25 s, always | A site that is cut off for 1 s is silent for up to 1.24 s at a voter. Too near, for every site of the fleet |
| Send the values early, and the grants at the TTL | 0.3.0 read them into memory early. Sending them needs the heirs to be chosen, which is the deal |
| Hold in the client library | Old clients would act early |
| **Report early when the relay is silent too, and hold at the node** | Chosen |

## Measured

Small fleet, 60 machines of one core. Write gap in seconds:

| | p50 | p99 |
|---|---|---|
| Two timers (`cbda852`) | 2.13, 2.12 | 3.37, 2.93 |
| The same with them reverted | 2.23 | 2.79 |

We expected 0.25 s and got about 0.1 s at the median, and nothing that shows at p99, which the two or three slowest machines decide. The reason is the
election: a dark region takes its leaders along, and none stands before 1.1 s. Standing, voting and the first commit add three round trips, so the early
report mostly waits for a leader.

## The TTL

With [renewals on a beat](renewal-beat.md) and repeats at the end of a blip, the oldest renewal that a controller relies on after a cut of 1 s fell from
1,609 to 1,449 ms when regions are split, and from 1,795 to 1,417 ms when one site is cut off (`experiments/renewals -timing`).

We first took a TTL of 1.55 s from that. One `blips` drill then put 120 leases in doubt, all in a region 110 ms from its nearest neighbour: the model's regions were
closer. The default is 1.6 s. Controllers that do not follow the beat, such as 0.3.0's, reach 1,640 ms in the model, and may see a brief doubt in a full second's blip.
