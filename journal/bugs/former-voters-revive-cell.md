# Former voters and two old disks revived a cell

- **Found by** an independent model-run test (`cases/disks/former-voters-revive-cell`).
- **Showed:** two voters were replaced while cut off. Two others then came back on images from before that, on the former voters' side of a split.
  The four granted the record under the live owner's fence, both owners' writes were acknowledged, and the true owner's could be lost.
- **Cause:** a recovery election took all voters but one, in the membership that they remembered. The entry that ended it was on three disks: the two
  that had gone back, and the absent one.
- **Fix:** it takes every voter, or a majority in which half of all voters have proof or an operator's word. Such a half meets every majority, so that rule
  assumes nothing of the other disks. Among five it is an ordinary majority. Among four it is two, so a group that has dropped a voter still outlives
  a reboot. Founders, told in this run that their group is new, still start without one of their number.
- **Wrong guesses:** the model rejected the new rule twice. A voter that had pledged to one recovery election could count as proof in an older one, which
  held a pledge that a rolled-back disk had forgotten. Denying it only as proof still failed among four, where it made the third of a majority. Now it counts
  in no bare majority unless the candidate had heard of its pledge. The model's own check was wrong too: it took an entry for committed in its own term when a later term had committed it.
  One seed in 1,500 then waited 10 s for the pledge of a voter that had rebooted again. A candidate that hears of that now stands again at once.
- **Cost:** availability. While one voter of five is away, a power cut of the rest, or two reboots at once, stops the group until that voter returns
  or an operator vouches. Before, it recovered alone. Status names both cures. Time cannot stand in for them: it proves nothing about a disk.
  The drill `dark-then-reboot` had relied on the old rule: its two sites were, by chance, two of a third cell's last three voters. It now picks two that share no cell.
- **Left:** all of the old voters can still revive their membership, if each one that ended it has gone back or been wiped, tombstone and all.
- **Tests:** `models/recovery.pml` now changes its voters, and finds this bug with six or seven sites (variant 7), and the wrong guesses (variant 9).
  `TestFormerVotersAndOldDisksReviveNothing`, `TestPledgeToALaterRecoveryElectionMakesNoBareMajority` and `TestANewGroupStartsWithoutOneFounder` in the
  simulator, whose random runs now roll back two disks, also across a change of voters.
