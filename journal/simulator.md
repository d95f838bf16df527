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
| `6f76cf6` | 58,000 from 3,000,001 | 0 | 4 | 313 |
| Just after `bc0904b`: no excuse for ballots, and floods timed | 100,000 from 4,000,001 | 0 | 8, and 1 false failover that was none | 313 |
| `1ce5e16` | 100,000 from 4,100,001 | 1 | 0, once the checks were right | 332 |
| `452bfc3` | 200,000 from 4,300,001 | 0 | 2 | 666 |
| `8051a9c` | 400,000 from 5,000,001 | 0 | 0 | 1,330 |
| `3c09fda` | 100,000 from 11,000,001 | 0 | 0 | 342 |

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
| 84043 | A ballot of 4 s at 10% loss, a TTL of 3 s and the grace on a clock 30% slow, then a read sent to a voter that was cut off | [Shorter ballots](coming-back.md#rivals) |
| 303405 | A ballot's winner had no majority until a snapshot ended. After 2 s it held another ballot, which restarted the snapshot, for ever. A script showed the same with ordinary leaders, which give way after 5 s | A snapshot goes on through a change of leader, and a pledged replica that is fetching holds off ballots |
| 1025938 | A restarted voter asked for a new round each second of its snapshot, which pushed the log past it | It asks once it has the state. The leader now [keeps the log](coming-back.md#catching-up-under-writes) too |

The failures from `6f76cf6` on:

| Seed | Cause | Fix |
|---|---|---|
| 3017887, 3046816 | Rival ballots in one term, then seconds of waiting for a turn. The first two ranked each other by different memberships | [Rivals](coming-back.md#rivals) |
| 3027018 | Three voters with proof pledged at the instant of the split | [They keep their votes](coming-back.md#a-ballot-must-not-cost-the-majority) |
| 3050616 | The leader removed a healed voter on the word of a site that had woken deaf | [It calls the new voters](changing-voters.md) |
| 4163516 | **Committed entries were lost** when a half-refilled disk counted as one that remembers | [It counts as empty](coming-back.md#an-empty-disk-that-is-half-refilled) |
| 4068343 | A replica became leader while its own fetch had stalled, and served no snapshot for 16 s | It serves them |
| 4030980 | Leadership moved by choice during a snapshot, and the new leader lacked the log after it | It stays |
| 4446847 | A voter with an old membership dismissed an emptied replica five times a second, so no ballot could finish | A dismissal must be as new as any membership that names the site |
| 4319752 | A home moved there and back. The middle cell's push came last and took the lease with it when its attachment ended, so the serving cell held it for nobody. The Go client did the same | The client gives back a lost lease that two cells pushed |

Grants that were merely slow showed more than the failures did. They led to the rival elections, to
[the timers at a change of voters](changing-voters.md#timers), and to a dead waiter that got 3 s of grace from an arriving home and then
inherited the record. Three causes are left, none of which has cost a miss:

- A quorum that shrinks at the end of the leader's 8 s wait restarts every timer (seed 5328453, 14.6 s).
- A ballot during a change of voters can take three attempts (5372857, 14.4 s).
- The model controller can wait 2 s each at two voters that are cut off, where the gateway asks another as soon as a
  confirmation shows news.

Reading this code showed one more hole, which no seed had hit. The arrival of a home is not saved, so a voter
that learnt of it from a snapshot kept its old timer. A snapshot now restarts every timer.

## What the checks had wrong

- "A majority" was first counted in sites. A site whose replica has a new identity is not a vote, and a
  change of voters is not over until one of the healed sites knows it.
- A change of voters that is under way when the split comes can leave the healed sites without a majority.
  At first any such loss was excused, then any ballot or change begun within 1.4 s of the split. Now no ballot is, and
  only a change that had been sent before the split. Such runs count as `MajoritiesLost`, and the batch fails at 1%.
  The limit was 2% of the 133 seeds, rounded down, so two such runs failed it. At the true rate (9 of 3,600 seeds, 14 of 3,000 in another build) chance alone did that after
  up to one change in eight. A batch with even one now grows to 800 seeds. That is likelier than before to catch any rate from 1% up, and takes six times as long in about one build of three.
  Below 0.85% it is less likely, so a batch also fails if voters are changing for over 12.5% of the time. Twelve batches of 99 seeds gave 8.9 to 11.2%.
- The check that a handoff survives a move took a forced revoke of any namesake for proof that the grant had arrived. It now looks for the notice in the session's own stream.
  It also blamed the cell for a lease that a revoke had recalled earlier in the same entry (seed 8068).
- "No voter has a majority" counted a disk that had been slow for a second as gone, and so called it a false failover
  when an owner that was cut off from two voters of three expired.
- An owner that was cut off counted as healthy if no voter had a majority either. A pulse that arrives
  seconds late makes a voter think otherwise. Dropping the clause from every run with such pulses was too
  much; it now lapses only for 0.7 s after a late message from a site that is cut off or down.
- With 300-byte chunks a full table of receipts takes 64 round trips to copy, longer than the 15 s.
  Giving such runs large chunks hid two livelocks, seeds 303405 and 1025938. They keep their small chunks
  again, and their 15 s stand still only while a needed replica copies. Production's chunks are 2 MiB.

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

Spin found nothing in the three protocols, and rejects all thirteen broken variants. Its one complaint was
about the model, which demanded an inherited entry of every later leader, when Raft promises that only
from the term in which the entry commits. The ballot's model leaves out changes of membership, and the
one safety bug in the ballot lay exactly there.

The first model of five sites, with any earlier image and a second empty disk, did not finish in 40 s.
It is now two smaller runs. In the model of expiry a voter could at first skip ticks; that is the same as
reporting later, and dropping it, with restarts kept to one voter, brought the search to 6.5 million states.
