# A split that moves from one region to another stops cells until it heals

- **Found by** an independent model-run test (`cases/failover/moving-split-stops-cell`, expected to fail).
- **Shows:** one region of three is cut off, and as it returns another is. On five sites, after a first cut of 20 s, no cell had a leader 40 s later, in 2 runs of 2. On nine sites a first cut of 4.5 s stopped the record's cell, in 2 of 2. With 8 s between the cuts the record moved in 3.1 s.
- **Breaks:** [promise 3](../../docs/promises.md), by which losing one region never costs a group its majority. Its exception is for the four round trips of a change of voters, and none is under way.
- **Cause:** under 3 s into the first cut, `Planner.Bench` in `internal/core/replica/members/planner.go` takes the vote from one of the two silent voters. Another region then has two votes of four. The benched site returns with its disk, but only a leader can give its vote back.
  [An earlier fix](bench-outlasts-outage.md) left the second or two of that return. But the danger starts with the bench, and lasts until a rescue, or for the whole outage where no site is spare.
- **Open.** Suggested fix: the bench buys only [the survival of a reboot](../second-failure.md), so do without it where the survivors' marks are durable. Elsewhere one of the two risks must stay. Choose, and state it in the promise.
