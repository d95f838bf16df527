# One budget of patience: a design

Nothing here is built or measured.

## The problem

`belief.go` says when a lease may end. Six rules in `register.go` and `cell.go` then wait longer, and nothing bounds their sum.

| Rule | Waits |
|---|---|
| `hadItsChance` | For 4 s of service since the touch was due, or up to 3 s after a withdrawal |
| A swamped cell does not count as serving | Without end, while any touch in 10 s was late |
| `beyondExcuse` | Ends that for a session that its sponsors miss, but only while most touches are in time |
| `behind` | Counts an eighth of the time |
| All sessions are late | A minute |
| A long outage | Starts the count again |

So a swamped cell ends no dead owner. A newcomer has no late touch to show, and gets just 4 s.

## The rule

A voter keeps one clock, which runs while the cell can commit, however swamped. Each session has one deadline on it: its last good touch, or its attach, plus 15 s, less the time of two commits and a grant.

1. Before its belief ends, a session is never ended.
2. After that it is spared only while it shows life: two sponsors support it, or the cell has logged a touch of it in the last 4 s, stale or not.
3. At the deadline it is ended, whatever it shows.

A newcomer that its sponsors support then has the whole budget. Voters already tell each other how long the cell has served (`Dates.served_ms`), and a home takes that along, so neither a restart nor a move would renew it.

## What has to be settled first

- A fleet that is swamped for over 15 s would end every owner, and dealing their records adds to the load. `overload/squeeze` demands no eviction. The promise is only to an heir that reaches the cell,
  so rule 3 should apply only while some waiter or standby has had a good touch since the owner's was due. That also replaces the rule for when all are late.
- `TestASwampedCellEndsASessionThatItsSponsorsMiss` and `TestAStarvedCellWaitsLongerOnlyIfMostSessionsAreLate` demand waits past 15 s, and would have to be turned round.
- A starved sponsor adds its own lateness to each silence. Rule 3 bounds that too, but such failovers would take the whole 15 s.
- Only the drill of 320 nodes and the reference can show whether the rule holds up, and both need a machine to themselves.

## A power cut of all voters

The budget would start again there, since nobody has the dates. Nodes that outlive the cut could say how long ago a log index was answered, which bounds the age of every permit before it.
By arithmetic that gives 14.3 s from the death at best, since touches are 3 s apart, and nothing if those nodes restart too.
