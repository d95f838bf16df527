# Two disks of another 0.3.0 cluster bore each other out

- **Found by** an independent model-run test (`cases/restore/two-foreign-030-disks-win`).
- **Showed:** after [the fix for one](bug-foreign-030-disk-wins.md), two such disks among five still won, and the cell's own write was lost.
- **Cause:** a disk was set aside only if no other had what it called committed. By positions alone, two foreign disks look like two own ones beside two laggards and an old image.
- **Fix:** replicas also compare terms and hashes of entries, which can prove two logs to be of different groups. Where checkpoints leave nothing to compare, the disputed disks keep out of
  recovery elections, and log the choice: empty them, or vouch for them.
  A replica that is found out speaks against the others on its disk: in the test an idle region quorum's foreign log passed, and spread its cluster's addresses.
  The test also showed that a voter with an empty disk was not counted as heard, so that nothing was compared.
- **Cost:** in that one upgrade, an old image beside two laggards needs an operator too.
- **Test:** `TestForeignDisksAmongUnstampedOnesWinNothing` in `internal/node`.
