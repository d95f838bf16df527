# Coming back with a disk that may be old

## The problem

Raft assumes that a voter remembers what it acknowledged. A disk restored from an image, or an empty
one, breaks that silently: under its old identity such a voter either panics the library or votes
away a committed entry. Nothing on the disk can tell an old image from a current one. After a power
cut every voter is in that position at once, and the group must still come back by itself.

## Proof

After each sync, and before any reply, a replica stores its count of writes in a mapped file in
shared memory. A restart that finds its disk at that count votes at once.

The first version compared the replica's identity and the count. That is wrong once identities can
be taken back (below): history A reaches count 500, an old image is restored and becomes history B
under the same identity at count 103, and an image of A then looks *ahead* of the mark. So every
start without proof draws a random lineage, and the mark holds that, mixed with the kernel's boot ID.

## Options for a replica without proof

These were compared by argument, not built.

| Option | Why not |
|---|---|
| Keep the identity, and catch up before voting | The leader's record of what the replica has acknowledged cannot be lowered, so each reboot needs a new term: a stall of about three round trips for a fault that should cost nothing |
| Ask two peers whether the disk is current | They cannot know what the replica promised a third |
| **A new identity, added as a learner and swapped in** | Chosen. To Raft the old replica has crashed for good, which it already handles, and it is the same code that replaces a dead voter |

## Options when no majority has proof

| Option | Why not |
|---|---|
| The best log rewrites the membership by force | If it crashes and a second recovery picks another log, it has applied entries that were never committed |
| Everyone resumes the old identity once four have answered | A fifth voter may hold a vote that a rolled-back disk has forgotten. With one more vote it wins a higher term and overwrites what the recovered leader commits |
| **A ballot** | Chosen |

A ballot is an election with three differences. It needs all five voters, or four that have state,
so one intact copy of every committed entry takes part. A pledge bars a replica from ordinary votes
until its log reaches the ballot's term, which starves the stale candidate above. And replicas take
back their old identities only after the ballot is won: in a first draft they did so on pledging,
and a leader that still remembered their lost acknowledgements could then reach them.

Founding a group is the same case: every founder has the same one-entry log and no proof. So there
is no bootstrap code to get wrong, and an emptied disk, which has no such log, cannot found anything.

## The cost

A reboot while a group is at three of five stalls it until a fourth voter returns. A pledge also
costs a voter that had proof its vote until the ballot's leader reaches it. Two disks rolled back
while a third voter is away are beyond what any rule can detect.

[simulator.md](simulator.md) says what the simulator and the exhaustive model found.
