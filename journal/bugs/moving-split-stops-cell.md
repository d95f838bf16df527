# A split that moves from one region to another stops cells until it heals

- **Found by** an independent model-run test (`cases/failover/moving-split-stops-cell`, expected to fail).
- **Shows:** one region of three is cut off, and as it returns another is. On five sites, after a first cut of 20 s, no cell had a leader 40 s later, in 2 runs of 2. On nine sites a first cut of 4.5 s stopped the record's cell, in 2 of 2. With 8 s between the cuts the record moved in 3.1 s.
- **Breaks:** [promise 3](../../docs/promises.md), by which losing one region never costs a group its majority.
- **Cause:** under 3 s into the first cut, `Planner.Bench` takes the vote from one of the two silent voters, so that the cell [survives a reboot](../second-failure.md). Another region then has two votes of four. The benched site returns with its disk, but only a leader can give its vote back.
  The danger lasts until a spare site has the seat, or for the whole outage where none is spare.
- **Fixed where marks are durable:** heartbeats say so, and nobody is benched if all three survivors have such marks. The record then moved in 8.0 to 10.8 s, after first cuts of 6 to 30 s. In the run that we traced, 1.6 s of that was the election.
  0.6.0 had not moved it after 30 s. It costs nothing.
- **Tests:** `failover/moving-split-with-durable-marks`, `TestNoVoterIsBenchedIfEverySurvivorOutlivesAReboot`.

## Why the default marks cannot have both

Take five sites: A1, A2, B1, B2 and C. Region A has been cut off for a long time.

1. C reboots, and returns on its own disk. B1, B2 and C must serve.
2. B is cut off as A returns. A1, A2 and C must serve, and save a write. Then A is cut off again, B returns, and C reboots on an image from before that write.

B1, B2 and C end with the same disks, and have heard the same messages. If they serve in the first, they lose the write in the second, with one faulty disk. So one of the two must stall.

| Option | Verdict |
|---|---|
| No bench | The case passes, and the reboot of any of three machines stops the cell for the rest of an outage |
| Let A1, A2 and C be a quorum beside three of the four | The case passes, and so do reboots in B. C's reboot stalls. Raft's library has no such quorum, so it was not built |
| Let A1 and C, which meet every majority of four, give A2 its vote back | That is the second history, and loses the write |
| **Keep the bench** | Kept. We take one machine's reboot to be likelier than the loss of a second region, and have not measured it |

Six voters bench nobody, and survive the reboot too. They need six sites, so [as a default they did not end the case](../review-of-stalled-majorities.md#six-voters-by-default-a-trial). That review also checked the argument above.
