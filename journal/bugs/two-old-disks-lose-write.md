# Two old disks and an absent voter lost a write

- **Found by** an independent model-run test (`cases/disks/two-old-disks-lose-write`).
- **Showed:** a write was on three voters. After a power cut two of them came back on older images and the third stayed down. The cell served the older value for good.
- **Cause, fix and cost:** those of [former-voters-revive-cell](former-voters-revive-cell.md). The cell now waits for the third.
- **Tests:** `TestTwoOldDisksWaitForTheVoterThatRemembers` in the simulator, and the model with two old disks.
