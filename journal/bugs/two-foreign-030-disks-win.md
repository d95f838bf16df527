# Two disks of another 0.3.0 cluster bore each other out

- **Found by** an independent model-run test (`cases/restore/two-foreign-030-disks-win`).
- **Showed:** after [the fix for one](foreign-030-disk-wins.md), two such disks among five still won, and the cell's own write was lost.
- **Cause:** a disk was set aside only if no other had what it called committed. By positions alone, two foreign disks look like two own ones beside two laggards and an old image.
- **Fix:** replicas also compare terms and hashes of entries, which can prove two logs to be of different groups. Where checkpoints leave nothing to compare, the disputed disks keep out of
  recovery elections, and log the choice: empty them, or vouch for them.
  A replica that is found out speaks against the others on its disk: in the test an idle region quorum's foreign log passed, and spread its cluster's addresses.
  The test also showed that a voter with an empty disk was not counted as heard, so that nothing was compared.
- **Cost:** in that one upgrade, an old image beside two laggards needs an operator too.
- **Test:** `TestForeignDisksAmongUnstampedOnesWinNothing` in `internal/server`.

## Laggards ended the dispute

- **Found by** the developers.
- **Showed:** a true voter that lagged set its files aside, since most voters were ahead of it, the foreign ones among them. It then no longer counted against those, which could win.
  If the operator emptied them instead, too few disks were left to restart the group. Either would make the test above time out, as it did once; we kept no log of that run.
- **Fix:** a log needs support, not merely too few objections. It is *borne out* if the disks that hold its last committed entry are too many to be all foreign, or if an operator vouches for it.
  Only such a log takes part in an election or makes a laggard give up its files. Two logs that prove alien to each other both wait, and so does one that most are ahead of.
- **Failed attempts, on paper:** counting an emptied disk against every other stops a group that has two honestly empty ones. Ignoring logs that are not borne out lets a foreign disk that is *behind* follow a true leader.
- **Cost:** a last good disk among old ones always needs `admin vouch`. It used to get through in four runs of five, by this very bug, so `restore/upgrade-drops-only-good-disk` now vouches when the log asks for it.
- **What cannot be told:** a foreign log that ends among the true logs' uncommitted entries, where checkpoints or differing terms leave no hash to compare. A true voter could have a log with the same positions, and 0.3.0 wrote no cluster's name. The promises assumed it away, until [contents replaced positions](lagging-foreign-030-disk-follows.md).
- **Tests:** `TestALaggardKeepsItsFilesBesideForeignDisks` in `internal/server`, and `TestNoForeignDiskOutlastsTheLaggards` in `internal/core/probation`.
