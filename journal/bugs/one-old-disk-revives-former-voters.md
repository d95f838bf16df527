# One old disk revived a membership whose other voters had left

- **Found by** a model-made study of recovery (`cases/fleet/one-old-disk-revives-former-voters`).
- **Showed:** two owners wrote under one fence, in 3 runs of 3, though only one disk was faulty at a time.
- **Cause:** a site that leaves a group keeps a tombstone, and pledges to no log behind it. A new disk never got one again. So routine disk changes at former voters
  added up for ever, until one old image and two machines that had been switched off made three of five with state.
- **Fix:** a parent notes a committed entry, by term and index, whenever it notes a group's voters. A site neither pledges to a log that lacks it nor stands with one.
  A new disk is no longer a fault once it has the maps. The rightful winner has every committed entry, so the rule refuses nobody who should win.
- **The index alone is not enough.** It passes the case, but not a former leader with 200 uncommitted entries of an older term. The simulator's script plants both.
- **Considered:** the term of the membership's own entry. That would have changed checkpoints, whose hashes tell whose a disk of 0.3.0 is. Any later committed entry does as well.
- **Tombstones stay:** they bind at once and without a parent, and the maps only once the parent has seen the change end.
- **Cost:** a group whose disks have *all* gone back to before its maps used to restart, and lose writes in silence. It now stops. Its replicas then report that they lack writes, so status says so and `recover-cell` accepts the cell (`fleet/all-disks-behind-maps-restart`).
- **Upgrade:** older maps have the index. Each parent adds the term with its first change.
- **Tests:** the case, `TestFormerVotersWithNewDisksReviveNothing`, and Spin's variant 14 (the rule holds in 8.5 million states with seven sites).
  The simulator's random runs now count a former voter's new disk as sound once it has the maps.
