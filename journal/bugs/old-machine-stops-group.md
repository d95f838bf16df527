# A replaced machine that merely booted stopped its successor's groups

- **Found by** a model-made fault test (`cases/history/old-machine-stops-group`), within an hour of [the rule for runs](replaced-machine-votes-on-old-mark.md). 0.5.0 passes it.
- **Showed:** with one of three voters down, the old machine ran for 8 s. Every group then stayed stopped until `admin vouch`, in 3 runs of 3.
- **Cause:** a replica took every run that it *heard* for a site's latest. The transport believes a newcomer for one round trip, and its run, numbered by the date, was the later.
  The true voter was told so, and gave up its identity.
- **The wrong guess:** the first entry listed this as a cost, "the true one then catches up". It cannot, where the group needed its vote.
- **Why the simulator missed it:** it excused every site that went back to a machine from having a vote, and looked for majorities only at the end, when the vote had gone.
  The model never had runs void each other on hearing. So the code did more than the model that had shown it safe, and the extra bought nothing.

## The rule

A run voids the earlier ones only once it is *named*: asked by a recovery election, or brought in by a change of voters. Both happen only while the others can do without the site's proof.
A recovery election begins only if enough sites answer, counting that one as unproven. If it fails, the true machine can stand in for the stray, unproven too.
A leader swaps identities only while it is in touch with a majority that leaves the old one out. A new leader used to be exempt from that for a moment.

The first version had the leader learn the name as it proposed the swap. Raft drops a proposal during a handover, and two random runs found a voter voided with no swap anywhere. Now the leader learns it from its log.

Adding a learner names nothing. A run that votes, or says that it has a vote, has been named, so its hearers may learn that.

| Option | Verdict |
|---|---|
| Believe a run only once the transport has dialled its address | A round trip more for every reboot, and no help if the stray answers there while the true node restarts |
| A heard voter with proof is never voided | Unsafe: that is what the returning machine of the first bug looks like |
| Believe a run once it has been heard for some time | A timer, and the same stop a little later |
| Drop the date | The stray still wins by chance, or as soon as it is told of the true run and begins a later one |
| **Void on naming** | Chosen. It is what the model had |

## Checks

The simulator has a new fault, a stray machine with an old disk and any date, and a new rule: a voter with proof keeps its vote until another run is offered its seat.
A site that has come back is excused from the final majority only if one was.

| | Before | After |
|---|---|---|
| The case | Fails | Passes, as do both cases of safety |
| Random runs that break the new rule | 14 of 99 | 0 of 6,000, with 1,949 returns to a machine |
| `TestAReplacedMachineThatBootsCostsItsSuccessorNoVote` | Fails | Passes |
| Spin, with voters absent: those left can still elect | Variant 16 fails | Holds with 3, 4 and 5 sites. Variants 17 and 18 drop one of the two conditions, and fail |

In the simulator the two machines take turns. Only the case has both running at once.

## Dates

Simulated sites now have no date, or one from 1970 to a day before the last that 63 bits hold, and it changes at random.

- **Safety** needs only that any two runs compare. Nothing reads a run's number as a time.
- **Far ahead:** the run outranks nobody until it is named. Later runs then take that number plus one, and 2^63 such numbers are left.
- **Behind, or stepped back:** a disk that remembers takes one more than its last run. An empty one is told of the later name in answer to its first heartbeat, and begins again: one round trip.

## What is left

A recovery election that names a run and then fails may leave the name with a few voters. If that machine dies, and the next is seated without those voters under a lower number,
it loses its vote when they return, as if it had rebooted. That takes a date behind the dead machine's. Those voters cannot tell a lost election from one that was won without them.
Release 0.7.0 [tells them apart by their terms](failed-election-unseats-successor.md).
