# What the simulator found

## The problem

The cores had passed every drill on real processes when the simulator first ran, and 7 of its first 300
seeds failed. A drill stages one fault at a time and takes tens of seconds. Most of the bugs below need
two or three faults within one round trip of a change of voters, a ballot or a move.

## How it judges

| Option | Verdict |
|---|---|
| Record what clients see, and search for a linearization | The drills do this. It finds a fault long after its cause, and cannot see a lease that two controllers believe in but nobody writes under. Not built again |
| A second implementation of the cell to compare with | It would have to repeat every choice of heir, and would share its author's mistakes. Not built |
| **Watch the log through the simulated disks** | Chosen. The first apply of an entry is its moment in true time. A small model takes grants as given and works out everything that is promised about them. The cores needed no hook |

The state that the model watches is production code, applied once and never restarted. That also
gives every checkpoint something to be compared with.

## Bugs

Seeds are those of the code at the time. Rates are from batches of 2,300 to 10,000 seeds.

### Wrong answers

**An ended membership came back and overwrote committed entries** (1 seed in 10,000). The voters went
from A, B, C to D, B, C, with B cut off. A was dismissed and deleted its replica. C's disk was then rolled
back. To B and C the voters were still A, B and C, and A answered their ballot as an empty disk: all
three present, two with state, so the ballot stood. Only one disk was faulty; the deletion made the
second. A dismissed site now keeps a tombstone, a committed log position, and pledges to no candidate
behind it. A first idea, to compare membership indexes, deadlocks if a power cut makes everyone forget
that the last change committed. What remains: a former voter that loses its tombstone counts as a
damaged disk of the old membership. `TestEndedMembershipCannotBeRevived`.

**A write reported as refused was applied** (1 in 2,300). A cell answered "moved", so the caller wrote off
its earlier attempts and later gave up. The home moved back, and a delayed attempt arrived. The home's
horizon should have stopped it, but a write whose sequence number proved it new was excused from
horizons. It is now excused only from the receipts' horizon.
`TestAttemptFromBeforeAHomeCameBackNeverApplies`.

**Two believers after a move** (found while writing the model controller, then reproduced against the
client). The new cell repeats a pushed grant that the session has not yet read from the old one. The
client does not know the lease and releases it. Then the old cell's push arrives, under a deadline that
has not passed. The client now remembers for a TTL what it gave back. `TestALeaseFollowsItsHome`.

### No progress

| Bug | Rate | Fix |
|---|---|---|
| A leader that could send but not hear kept its cell for ever. Each heartbeat ended the followers' pre-vote, and passed for a sign of a majority | 1 in 35 | Only a pulse, or a new leader's first message, shows a leader. A pre-candidate ignores heartbeats during its attempt. Silencing the leader instead would strand a follower that needs its log |
| After a power cut in a change of voters, replicas held different memberships. One thought an election possible, so the others held no ballot | 1 in 1,000 | Pulses carry the checkpoint's position, from which peers learn what is committed without a leader. A ballot does not wait for a peer with an older membership |
| Two replicas with different memberships each thought it their turn, and held ballots in lockstep for ever | 1 in 2,300 | A random pause after a failed ballot |
| A replica that had pledged waited for ever for a seat that it could not take: its term had passed the leader's, or its site had lost the seat | 1 in 1,000 | It comes back as a learner |
| "No leader" is replica 0, which matched a peer that had never pulsed. That peer passed for the leader | 1 in 2,300 | Zero names nobody |
| Two sites were reseated in one joint change and the power failed. Each can fill only one of its two seats, so with a third site away the ballot's winner had no majority | 1 in 3,000 | One site is reseated at a time |
| A restarted voter's request for a new round was lost in a broken stream. It vouched for nobody until the proposal timed out, 15 s later | 1 in 3,000 | It asks again each second |
| A waiter was granted a record, which was revoked before the waiter read its stream. The stream is a view, so only the revocation showed, and the client waited outside the queue for ever | 1 in 3,000 | A revocation of its key restarts a claim |
| A waiter expired in a home's new cell, which cost it its place, and then attached again for another reason. "Queue again if this attach was fresh" then left it waiting for ever | 1 in 250, once the check looked for it | The new cell names the acquires that still wait |
| A leader that had just been deposed steered once more, and Raft passed its change of members on to the new leader, which applied it to a later membership. Here it listed a member twice; it could as well have removed the wrong voter | 1 in 5,000 | A replica learns its role before it ticks, and a leader drops forwarded changes |
| A deaf standby inherited records and kept them. Each new attempt to attach followed the cell afresh, so its node never came to send only probes | 1 in 5,000 | The count of unconfirmed renewals outlasts following |
| The leader lost its disk as a change ended. Only the site that it had just dismissed knew that the change was committed, and the others waited for ever for the old half's votes | 1 in 25,000 | An empty replica's pulse carries its tombstone, as a committed position |

## The run of 100,000 seeds

| Code | Seeds | Wrong answers | No progress in time | Majorities lost |
|---|---|---|---|---|
| Just before `f6f65d1` | 1 to 100,000: 700 simulated hours, 1.6 million faults | 2 | 7 | 529 |
| `0a24c47`, with stricter checks | 4,000 from 300,001 | 0 | 1 | 13 |
| `537e016` | 30,000 from 1,000,001 | 0 | 1, and 2 that a new check misjudged | 141 |
| `6f76cf6`, with every fix below | 58,000 from 3,000,001 | 0 | 4, all **open** | 313 |

The first slow seeds were all put down to one cause, a ballot followed by changes of voters. Read one by
one, the failures had many. A seed shifts with the code, so one that passes after a fix proves little; each
fix has a scripted test.

| Seed | Cause | Fix |
|---|---|---|
| 69372, 72894 | **A granted acquire was called cancelled.** Its receipt was dropped, the cancel then found none and left its own, and a retry read that | A cancel's receipt answers no attempt from before the horizon |
| 34224 | An acquire was cancelled in one cell, followed its home to another, and was granted. The client releases a late grant, but only if the answer reaches it | The receipts of cancels move with the home |
| 22768 | The deadlock in the last row above | `f6f65d1` |
| 14290, 22904 | Each step of a change of voters restarted a dead owner's timer | The change waits up to 8 s while an owner is unheard |
| 22904 | For 8 s, replicas with worse logs took the terms that the best one wanted | Nobody holds a ballot that it cannot win without a peer whose log is better |
| 45330 | An abandoned move gave a dead owner a new TTL and 3 s of grace | A thaw keeps the timer of a session that stayed attached: it never believed on another cell's word |
| 69371 | A second home arrived and gave the same | The TTL must restart. Grace goes only to a session with no lease in the cell |
| 84043 | A ballot of 4 s at 10% loss, a TTL of 3 s and the grace on a clock 30% slow, then a read sent to a voter that was cut off | **Open** |
| 303405 | A ballot's winner had no majority until a snapshot ended. After 2 s it held another ballot, which restarted the snapshot, for ever. A script showed the same with ordinary leaders, which give way after 5 s | A snapshot goes on through a change of leader, and a pledged replica that is fetching holds off ballots |
| 1025938 | A restarted voter asked for a new round each second of its snapshot, which pushed the log past it | It asks once it has the state. That the leader keeps only eight checkpoints of log is **open** |

The last run's four failures are not fixed.

| Seed | Cause |
|---|---|
| 3017887 | Two replicas with equal logs stood within 42 ms of each other three times running, despite the random pause. The ballot took 10 s, with no loss and true clocks |
| 3046816 | The ballot took 7 s at 10% loss, with clocks up to 30% off. The owner expired at 12.9 s, too late for the newcomer to hear of it and believe |
| 3027018 | A ballot began at the instant of the split, and the three healed voters pledged to it. The check does not excuse this, and was left so |
| 3050616 | The leader removed a healed voter 2 s after the split, which left two of four. It should by then have known the others to be cut off; why it did not is unknown. The wider excuse would have hidden this |

For the changes of voters, the other option was to restart timers only when a new majority can avoid an old
one. It was not built: it would have changed the safety argument, and waiting does not.

Reading this code showed one more hole, which no seed had hit. The arrival of a home is not saved, so a voter
that learnt of it from a snapshot kept its old timer. A snapshot now restarts every timer.

## What the checks had wrong

- "A majority" was first counted in sites. A site whose replica has a new identity is not a vote, and a
  change of voters is not over until one of the healed sites knows it.
- A change of voters or a ballot that is under way when the split comes can leave the healed sites
  without a majority. The ballot is the harsher case: three voters with proof pledge, the other two
  vanish, and the cell waits for a fourth. Letting a pledged voter vote again needs proof that the
  candidate holds no forgotten vote, which the messages do not carry. Such runs are counted as
  `MajoritiesLost`, not failed, and the batch fails if they reach 2%.
  At first any loss of the majority was excused. Now the ballot or change must have begun within 1.4 s of
  the split, and the grant is due within 15 s of the other sites' return. The wait itself is **open**.
- An owner that was cut off counted as healthy if no voter had a majority either. A pulse that arrives
  seconds late makes a voter think otherwise. Dropping the clause from every run with such pulses was too
  much; it now lapses only for 0.7 s after a late message from a site that is cut off or down.
- With 300-byte chunks a full table of receipts takes 64 round trips to copy, longer than the 15 s.
  Giving such runs large chunks hid two livelocks, seeds 303405 and 1025938. They keep their small chunks
  again, and skip only the 15 s check. Production's chunks are 2 MiB.

## Faults drawn one by one are too kind

With independent faults it took about 400 seeds to catch the planted vote from an old disk. Two staged
faults were added. An *ambush* lets a bare majority commit, rolls one of them back and leaves it with the
voters that lag. A *flicker* hides a region from one voter after another. Faults are also drawn to new
terms, pledges, changes of voters and moves. The same bug then fell within the first few dozen seeds.

## What the seeds do not catch

Fourteen single-line mutations of the cores were each run against 100 to 600 seeds and the scripted
scenarios.

| Caught by | Mutations |
|---|---|
| Seeds, within the first 150 | Fence not compared; receipts ignored; counter not moved; sequence not saved; a minority's expiry; silence counted out of touch; a read that does not wait for its index; a proposal counted in any term; a ballot by bare majority |
| A scripted scenario only | No tombstone; no barrier on notices |
| Neither | An expiry that ignores its round; acknowledging after a report; vouching after a restart without a new round |

The last three matter only if a voter reports, hears the session again, and the expiry still commits, all
within a few hundred milliseconds. They are the three broken variants of `expiry.pml`, and unit tests
of `lease` and `liveness` cover the first two.

## The models

Spin found nothing in the three protocols, and rejects all eleven broken variants. Its one complaint was
about the model, which demanded an inherited entry of every later leader, when Raft promises that only
from the term in which the entry commits. The ballot's model leaves out changes of membership, and the
one safety bug in the ballot lay exactly there.

The first model of five sites, with any earlier image and a second empty disk, did not finish in 40 s.
It is now two smaller runs. In the model of expiry a voter could at first skip ticks; that is the same as
reporting later, and dropping it, with restarts kept to one voter, brought the search to 6.5 million states.
