# The first site served alone from a disk that was older than its cluster's growth

- **Found by** an independent model-run test (`cases/fleet/old-disk-of-first-site-serves-alone`, `cases/fleet/old-disk-returns-at-once`).
- **Showed:** a cluster began with one site and grew. Booted from an image from before that, the site elected itself, granted a held record under the same fence,
  and answered searches without the other hosts, unflagged. If it still had its seats, Raft could panic with `tocommit(21) is out of range`.
- **Cause:** an only voter needs nobody's pledge, and the maps on its disk overruled the newer topology file, so it asked nobody. It took back an identity whose acknowledgements it had forgotten.
- **Fix:** a node whose maps make it an only voter, and that knows of other sites, first swaps maps with them, by the topology file if that has more. Meanwhile such a replica leads only on its mark.
  One whose log lacks a membership that the maps or a peer show to be committed does not stand, and renames its folder to `ID.corrupt`.
  Any replica that a leader tells to commit past the end of its log starts again empty.
- **Cost:** the reboot of an only voter takes 5 s more if another site of its file or maps is silent, as between `init --update` and the new sites' start (`cases/fleet/restart-before-apply-serves`).
- **Failed attempts:** a wait of 10 s [put failovers past 15 s](only-voter-waits-out-dead-owner.md). Believing any leader's newer membership [lost a write](old-disk-overwrites-current-voters.md).
- **Left:** if no site that knows better answers in those 5 s, or the topology file is as old as the disk, the site still serves alone until the others reach it (`cases/fleet/cut-old-disk-of-first-site-serves-alone`).
  It cannot be told from a cluster of one whose new sites do not exist yet, and a wait with no limit would stop that one before `admin apply`.
- **Tests:** `TestTheOnlyFounderOfAGrownClusterIsNotAloneOnAnOldDisk`, `TestAnOnlyVoterIsOutgrownByAMembershipThatItsLogLacks`, `TestAReplicaThatLacksWhatItAcknowledgedStartsAgainEmpty`.
- **Since 0.6.0** [the number of voters is fixed](../fixed-quorum-size.md), which replaced the inquiry and its tests.
