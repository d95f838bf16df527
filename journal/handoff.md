# The pause in a handoff

## The problem

The median handoff left a record without a writer for 0.26 s, but the slowest hundredth for 2.7 s. Those
went to a far controller that had never dealt with the record's cell. From the code, such a handoff did
all of this in sequence, after the owner had stopped:

| Step | Cost |
|---|---|
| The release, which the cell answers with "no such controller" | A commit |
| The invitation to the controller's node | A handshake and half a round trip |
| That node asks its nearest voter who leads | A handshake and a round trip |
| It attaches the session at the leader | A handshake, a round trip and a commit |
| Its answer, and the release again | Half a round trip and a commit |
| The grant, and the first write | One and a half round trips and a commit |

A handshake is two round trips. At 250 ms that is well over 2 s, and only the last row is needed.

We read this off the code and confirmed it only by its cure; no single handoff was traced.

## Options

| Option | Verdict |
|---|---|
| Keep connections to every voter of the fleet | Not built: sites times cells |
| The invitation names the leader, so two of the handshakes overlap | Kept until [doors](#doors) replaced it |
| `Handoff` prepares first, while the lease lives | Not built. It is documented to end the lease at once, a write that races the end would fail, and a handoff to a known controller would pay a commit more |
| A call of its own, `PrepareHandoff`, made while the owner still writes | Kept |

A flag on the release would have been smaller, but an older node ignores a field that it does not know, and would
have ended a lease that the controller still believed in.

The figures are in [past runs](past-runs.md#handoffs). Preparing does not make the whole
handoff quicker: the handshakes still happen, and one to a known controller takes a commit more. It moves them out of the pause.

What remains is distance. A controller 250 ms from the leader needs 330 ms for any write, so no handoff to it
fits in four of the quorum's round trips of 80 ms. It does fit in four of its own.

## Doors

`PrepareHandoff` helps only a caller that uses it. `7e908b5` and `0eafd8b` take the same steps out of a plain `Handoff`:

| Step | Now |
|---|---|
| The invitation | Leaves with the release, before the cell has said that it is needed. A node whose session is attached already only answers |
| Its handshake | It goes through a *door*: the one site of each other region to which a node with sessions keeps a connection. What remains is a handshake inside a region |
| Asking who leads | The invitation carries the leader, term and log index that the owner's node has heard |
| The attach's handshake | The stranger's first attempts go through its own doors, while one ping opens the direct connection |
| Waiting for the attach | The stranger's node answers at once with the operation itself. The owner's node submits a copy in front of its second try, and the cell applies the two in order |
| Asking for the grant | The question is parked at the nearest replica before the attachment is known |

Both copies of the attach have one ID, so a late one cannot bring back an attachment that has ended.

Doors cost a connection for each site and region, not for each site and cell. Sites are paired by their places in their
regions, so most connections serve both ends. A small region would be door to all of a large one, so a door serves eight
sites of each region and the rest have none there.

Nothing depends on a door. It gets only a request's first attempt, and an early invitation that is not answered within a
round trip and 300 ms is followed by the direct ones. A door of 0.2.0 takes the invitation for its own and declines it, and a
replica of 0.2.0 turns the early question down, so a mixed fleet falls back in the same way.

Alternating with 0.2.0, three runs each, a plain handoff's p99 fell from 2.11 to 2.31 s to between 0.82 and 0.83 s. A prepared one's stayed at 0.62 s.

## A controller that does not answer

The audit handed a bundle into a region that lost 90% of its packets, and it had no writer for 5.2 s: the early invitation, three direct ones 1.5 s apart, and two commits.
Each direct one waited for the stranger's own attach, which may take that long, so silence could not be told from work. They are now answered like the early one, at once and with the
operation. A handoff therefore waits only for a message, 1.2 s plus three round trips, which at 100 ms makes about 2.3 s in all. `PrepareHandoff` still waits for the attach.

One handoff of an early drill took 5.1 s and then succeeded, which fits the same three waits. Why its attach was slow we do not know. The budget for dials then still held back the first ping to a cell (`f67559f`).
