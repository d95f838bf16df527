# Damage to a disk first showed in a failover

- **Found by** the virtual twin of the drill `corrupt-disks`, which failed in 2 of 5 runs.
- **Cause:** a replica that starts reads its keys, but no values. If only a block of values was damaged, the node ran on until a failover asked for them, and then stopped.
- **A wrong guess** blamed the longer rest of compactions, which would have read the block. Without that rest 1 run of 7 still failed.
- **Fix:** a replica checks its tables after it starts, in turn with compactions. The twin then passed 8 runs of 8, and `TestAScrubFindsDamageThatNobodyHasRead` has the rule.
- **Not chosen:** to check them before the start, which would make a large replica late after a power cut.
- **What is left:** damage that comes while a node runs is still found only by a read or a compaction.
