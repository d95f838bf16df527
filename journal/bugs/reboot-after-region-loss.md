# A reboot just after a region's loss stops a cell (not fixed)

- **Found by** an independent model-run test (`cases/failover/reboot-after-region-loss`).
- **Shows:** a cell's own region loses power, and 0.5 s later one of its three other voters reboots with its disk intact. There is no grant until the region returns or an operator vouches.
- **Why no rule can fix it:** take a second history. The two lost voters and the third are split from the other two, and commit a write, which takes one round trip if the leader is among them. The third then reboots on an image from just before.
  The three survivors hold the same disks, and have heard the same messages, in both. Whatever serves in the first loses that write in the second, in which only one disk is faulty. A reboot takes longer than that
  round trip, so not even a clock tells them apart. Nor would a fourth acknowledgement for each write help: three voters must be able to go on alone, and the second history then only has to last until they do. Only a clock could rule that out, and the first two promises depend on none.
- **Tried:** [the rule for recovery elections](former-voters-revive-cell.md) was loosened in the model to a majority with two proofs of five (variant 8). Spin finds that loss with one old disk.
- **What would:** a proof that outlives a reboot and not a restore, such as [a mark on a second device](../durable-marks.md), which is now offered, or [a sixth voter](../voter-spread.md#six-voters), which is too. Dropping a silent voter sooner than after 4 s would [narrow the window](../second-failure.md), but not below the 1.1 s
  that an election takes, and would change voters in the middle of every failover.
- **Checked** by a model that did not write this. The argument holds. Six voters by default [pass the case, and were not adopted](../review-of-stalled-majorities.md#six-voters-by-default-a-trial).
- **Test:** the case, and `TestAnOperatorsWordRevivesABareMajority` for the way out.
