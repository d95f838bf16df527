# Old formats

**Problem.** A cell tested the log's format in 94 places, as `legacy()`, `current()` or a comparison with one of seven numbers. `current()` meant 0.5.0.
A review proposed to convert old data as a disk opens, and to delete the tests.

## Why most must stay

Nearly all of them are about what an entry *does*, and not about how anything is stored.

Say that voter A applied entry 70 under 0.4.0 and saved the result, and B had only logged it. After the upgrade B must apply it and reach A's state.

| Option | Why not |
|---|---|
| Apply the log at opening, and take a checkpoint | That needs the old rules all the same. And B does not know whether 70 is committed until there is a leader |
| Rewrite old entries as new ones | No entry of today does what an old deal did. Its result depends on the state, so rewriting it is applying it |
| Have the old release take a last checkpoint | The releases are out, and a node may have crashed or been away |
| Have every follower copy the leader's state | The leader may have unapplied entries too, whose results another voter has already given to clients |
| Keep a frozen copy of each release's cell | Thousands of lines for each, to save 93 conditions |
| Support one release back | Data and backups of 0.3.0, 0.4.0 and 0.5.0 must open whole |

None was built. A cell's stored state needs one conversion at opening, and already had it: the sizes of values that 0.3.0 did not save.
Narrowing prefixes for 0.6.0 recalls records, so it must happen at one index on every voter, and not at opening.

## What was done

- The releases wrote only formats 0, 2 and 5. Formats 1, 3 and 4 were those of builds in between. They are no longer told apart, and a replica
  that meets one stops with an error, since it would misread it.
- The test on amending a list of hosts is gone. No released log has that operation.
- One file lists the 40 changes of meaning by release, with a sentence each. The logic asks `s.has(name)`, which a reader can take to be true.
- Functions that only old data reaches are in a second file.

To stop reading 0.3.0's logs would remove 32 of the conditions, 0.4.0's 51 more, and 0.5.0's the last 10.

## Checks

The simulator writes only today's format, so it shows nothing here. Recorded random logs pinned the meaning of 0.3.0 and 0.4.0, but none that of 0.5.0.
That release's own code drew 3,000 logs of 150 commands, and today's gave the same results, reads and streams after every command. The first 100 are now a test.
Replayed in 0.4.0's format they differ in the first log, but in 0.6.0's only in the 78th, so they say little about most of 0.6.0's changes.

The audits of upgrades from 0.3.0 and from 0.5.0 kept every promise afterwards, in one run each.
