# Coming back with a disk that may be old

Since 0.5.0 four voters of five are [no longer enough](bugs/former-voters-revive-cell.md), and founders [ask the parent](bugs/formatted-voters-refound-cell.md).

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
so one intact copy of every committed entry takes part. Until its log reaches the ballot's term,
a replica that pledged gives no vote to a candidate from before the pledge, which starves the stale one above. And replicas take
back their old identities only after the ballot is won: in a first draft they did so on pledging,
and a leader that still remembered their lost acknowledgements could then reach them.

Founding a group is the same case: every founder has the same one-entry log and no proof. So there
is no bootstrap code to get wrong, and an emptied disk, which has no such log, cannot found anything.

## A ballot must not cost the majority

At first a pledge barred a replica from every ordinary vote. If three voters with proof pledged and the other two
then vanished, the cell waited for a fourth although the promise's condition held.

The danger is only a candidate that holds a vote which a rolled-back member of the ballot has forgotten.

| Option | Verdict |
|---|---|
| Vote for any candidate that pledged too | Unsafe: it can stand after its pledge, and get the vote of a disk that only then goes back and pledges |
| A second round that confirms all pledges | Safe, by argument. It costs a round trip, and the second round has the same window |
| **Count only identities heard before the ballot began, and vote only for a candidate that quotes the ballot's nonce** | Chosen. The pulses serve as the first round. Every rollback that the ballot covers is then older than the candidate |

A replica that took back a seat still may not vote until it has caught up. Spin rejects either half of the rule alone, but
only with five sites and three terms; the two-term model never reaches the new vote. It first rejected the whole rule too:
the model let a site that had pledged and rebooted be seated, which the code does not.

## Rivals

Two candidates in one term split the pledges, and a random pause did not always part them: one ballot took 10 s.
Now the better of two stands again at once, and the other pledges to it. With rivalry that cheap, turns are half as long,
and a missing voter is awaited for 0.5 s and only once. Ordinary elections had the same fault with three voters left,
since a pre-vote binds nobody. A voter now waits for a candidate that it has supported.

## An empty disk that is half refilled

One seed in 200,000 lost committed entries. An emptied replica had copied an old checkpoint but not the log after
it, and so counted as a disk that remembers. A second disk was rolled back and a third voter away. That is three faults
of five, but an empty disk is meant to give itself away. A disk that starts empty now counts as empty until it has applied
the entry that added it, or reached the term of the ballot that seated it. The model copies a log in one step, and could not see this.

## Founding

A disk that is formatted again gets the founding state, which is an old image. The node used to ask the other founders for
a second and then go ahead. With four formatted and the fifth down, a test read "no such record" from an empty twin.

| Option | Verdict |
|---|---|
| All founders but one must say that the group is new | Safe while a minority is faulty, but it founds that twin |
| Count the founding state as empty in ballots | A power cut just after the first election then leaves one disk with state, and a deadlock |
| **All must say so, and most must be formatted; no time limit** | Chosen. A tombstone counts as use. A new group now needs all five to start |

If all five founders lose their disks and most are formatted, nothing that they can ask tells them from a new cluster.

## Catching up under writes

The leader was meant to keep eight checkpoints of log for a follower. It kept about one: it announced the snapshot again
each second, which moved Raft's pending index forward. It now goes by the view that the follower reads, and keeps up
to 1 GiB while the follower makes progress. Sending only the keys changed since the snapshot would need no such memory, but
converges only if chunks, pulled one a round trip, outrun the writes; the log is streamed. Throttling writes would let one
slow disk stall a cell. Neither was built.

## The cost

A reboot while a group is at three of five stalls it until a fourth voter returns. Two disks rolled back
while a third voter is away are beyond what any rule can detect.

[simulator.md](simulator.md) says what the simulator and the exhaustive model found.
