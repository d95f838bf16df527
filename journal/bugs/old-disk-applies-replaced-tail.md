# An old disk applied entries that had been replaced

- **Found by** the simulator, at one seed of 1,600. CI runs 800.
- **Showed:** a replica applied entry 7 of term 2, where the others had one of term 3. From then on its state differed from theirs.

## Cause

Raft's heartbeat commits up to what the follower has acknowledged, and the follower checks nothing. A site had acknowledged the new entry 7, and then gone back to a machine
whose log had an uncommitted entry 7. We had guarded only against a log that is too short, because there Raft panics. The other voters ignored the old run, as they should.
But it hears the leader before it is told so, and it keeps its disk when it takes a new identity.

The models could not show it: their replicas apply nothing.

## Fix

A heartbeat commits only a log whose last entry has the leader's term. Only that leader made such entries, so the whole log is its own.
Other logs are committed by appends, which name the entry before them.

`TestAnOldDiskAppliesNoTailThatWasReplaced` fails without the rule.
