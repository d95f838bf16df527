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
| The invitation names the leader, so two of the handshakes overlap | Kept. It helps every handoff to a stranger |
| `Handoff` prepares first, while the lease lives | Not built. It is documented to end the lease at once, a write that races the end would fail, and a handoff to a known controller would pay a commit more |
| A call of its own, `PrepareHandoff`, made while the owner still writes | Kept |

A flag on the release would have been smaller, but an older node ignores a field that it does not know, and would
have ended a lease that the controller still believed in.

The figures are in [docs/operation-performance.md](../docs/operation-performance.md#handoffs). Preparing does not make the whole
handoff quicker: the handshakes still happen, and one to a known controller takes a commit more. It moves them out of the pause.

What remains is distance. A controller 250 ms from the leader needs 330 ms for any write, so no handoff to it
fits in four of the quorum's round trips of 80 ms. It does fit in four of its own.
