# A foreign disk of 0.3.0 with a shorter log followed the true leader

- **Found by** an independent model-run test (`cases/restore/lagging-foreign-030-disk-follows`).
- **Showed:** in an upgrade with a reboot, two good voters asked for `admin vouch` and got it. The foreign disk followed, later led, and served the other cluster's value, in 4 runs of 4.
- **Cause:** a disk was admitted unless something spoke against it, and what spoke for it was its log's positions. Every cluster has the same ones, and a shorter foreign log looks like a laggard's.
- **Fix:** a disk neither pledges, stands nor follows until its contents prove it. We had [believed](../cluster-identity.md) that nothing random is on such a disk. But each proposal bears the random number of
  the run that made it, and each member that joined after the founding has a random identity. Two logs that share one of these *birthmarks* are kin. A checkpoint now keeps the last one, since a replica on probation takes checkpoints too. A group that has never been used has none,
  so equal state at an equal position counts too, and so does equal state on every disk. A disk is borne out by kinship with one that is known, by more kin than can be foreign, or by a vouch.
  Any other is set aside once the group has a leader, or a majority that has all its entries. This replaces the rules on positions, and the promises' assumption about a foreign log of just the right length.
- **The same mistake elsewhere:** a salvage read the longest log, whoever's it was. It now refuses to prefer a disk that is not borne out, and flags one that is the only survivor (`TestASalvagePassesOverNoDiskForOneThatMayBeForeign`).
- **Wrong guesses, on paper:** letting every disk pledge, and emptying all but the winner's, leaves one copy for a while. Equal state alone would let an idle foreign log with a later term win on the word of two laggards.
  Hashing the state after a replay would compare this release's encoding with 0.3.0's.
- **Cost:** in that one upgrade, a true disk with no birthmark in common with enough others is copied again, or needs a vouch if the group cannot do without it. Status now says so. A rebooted voter that is kin keeps its files, which it did not before.
- **What cannot be told:** a cluster that was started on copies of this one's folders has its birthmarks, as it would have its stamps. Only differing entries show it.
- **Tests:** the case, `TestAForeignDiskThatIsBehindFollowsNobody` in `internal/server`, and in `internal/core/probation` `TestOnlyTrueDisksAreAdmittedAndNoWriteLosesItsLastCopies`, which tries every group of five from nine kinds of disk.
