# Six voters, of which one may be benched

Five voters need all three survivors after a region's loss, so [the slowest sets the pace](the-slowest-survivor.md), and [a reboot stops the cell](bugs/reboot-after-region-loss.md).
[Six](voter-spread.md#six-voters) outlive the reboot, but need all four survivors. So a leader of six takes the vote from one that is lost, and commits with three of five.
