# The last review of 0.8.0

A model-made review of the changes from `166a123a` on, but for the manual, by a model that wrote none of them. It is by reading, except where a run is named. The findings are as they stood at the review.

## The product

**The early check of waiters can cost a waiter a lease in another cell.** `WorthCheckingWaiters` counts only the leases of its own cell, but a stalled session is blocked in all of them.
We changed `failover/checked-waiter-loses-own-leases` in two ways: the waiter's own record is `r2-s0/small`, and the other owner is cut off wholly.

| Build | The waiter's own record | Runs | Result |
|---|---|---|---|
| `166a123a` | In another cell | 2 | Kept |
| With the early check | In another cell | 2 | Lost, after 8.0 and 8.2 s |
| With the early check | In the same cell | 1 | Kept |

The healthy heir had its grant within 1.7 s in every run. So [the known issue](bugs/checked-waiter-loses-own-leases.md) now follows an ordinary failover too, where it needed an owner whose writes were blocked.

We found no lost write, repeated fence, second believer, divergence or unflagged search answer. These points were checked:

| Change | Why it holds |
|---|---|
| Dealing in key order | It needs format 8. Its cursor is not saved, but goes back whenever an ended session gains a record, so it changes only the effort |
| Patience | The end of a belief and the embargo are as before. Sponsors of both releases allow the greater of the TTL and the patience |
| Receipts | They commit with their amendment, and 0.7.0 keeps them as strikes. Other readers of a list skip struck rows |
| Python's spare threads | A belief counts from the confirmed renewal's own date, and an ended attachment stays ended whatever the order of answers |
| The early checkpoint, read-ahead, Reno, damage while opening, withdrawn acquires | Nothing found |

## Changed tests

| Test | Verdict |
|---|---|
| Seven of `examples/subscribers`, with a TTL of 10 s | **Weaker.** They no longer show a false doubt at 3 s, and the refused save was not traced. None injects a fault |
| `density/repair-kills-small-nodes` | **Looser set-up:** 2,900 creates a second pass, where 7,800 were needed. Its load, fault and verdict are the same |
| Two counts of a list's rows in `searchsim` | **A little weaker.** They leave out every struck row, and need leave out only receipts |
| `TestALongCollectionIsForeseenButNotAllTheTime` | The old test raced the scheduler. The new ones are exact, but **none sees a warning precede a real collection** |
| The audit's wait for its members | Sound, and it adds a check. No fault now meets a member's first acquire |
| `TestAScrubFindsDamageThatNobodyHasRead` | As strict. The old one emptied a table under an open store |
| `TestASwampedCellStillWaitsForAnOwnerThatNobodyMisses` | Stricter: its old scene now has to end with the permit, in another test |
| Java's `expect`, `slow_disk`'s two checks, the routers that load at once | As strict, or stricter |

## CI

We ran `.ci/run` with stubs for its steps and cases. All 227 cases ran exactly once, with a lull and with none, and a failure of one that runs alone failed the run. Its wait for a lull ends by its deadline.

- If only the first listing of cases fails, the eight that run alone are left out, and CI passes.
- `step_cases` names its cases without `--share`, so they run in alphabetical order. The two longest, of 210 and 200 s, then start among the last seven.
- After 40 minutes the cases run at full density, however much time the host withholds.
- The planner's longest model no longer runs under the race detector.

## The last commits

A second model read the three commits that followed. It found the two tests' wait for a leader as strict, and the new line of `missed-faults.txt` right.
The relief of a busy leader could have named a voter twice, had three of one region stood together. And CI's new guard would have failed a later release that has no case to run alone. Both are fixed.
