package replica

import (
	"cmp"

	"example.com/kestrel/internal/wire"
)

// An only voter commits by itself. So on a disk from before its group grew it can write a second history, with
// later terms and memberships than the true one. What gives it away is the change of the voters that it lacks.

// aloneSince is an index after which the replica has been the only voter, or zero if it is not.
func (r *Replica) aloneSince() uint64 {
	m := r.membership
	if len(m.voterSites) != 1 || m.voterSites[0] != r.Site {
		return 0
	}
	return cmp.Or(m.VotersIndex, m.Index)
}

// Outgrown reports whether the replica takes itself for the only voter, although its log lacks the membership that its group
// has committed at an index. Nothing is committed without an only voter, so its disk has gone back.
func (r *Replica) Outgrown(index uint64) bool {
	return index > r.membership.Index && r.LacksVoters(index)
}

// LacksVoters is like [Replica.Outgrown] for a change of the voters, which no later membership of its own can hide.
func (r *Replica) LacksVoters(index uint64) bool {
	since := r.aloneSince()
	// A change of voters that is yet to be applied may explain the rest.
	return since != 0 && index > since && r.barrier <= r.applied && (index <= r.applied || index > max(r.LastIndex(), r.appended))
}

// forked reports whether a peer was the only voter at an index at which this replica has applied a change of the voters.
func (r *Replica) forked(heartbeat *wire.Heartbeat) bool {
	return heartbeat.AloneSince < r.membership.VotersIndex && r.membership.VotersIndex <= heartbeat.AloneUntil
}
