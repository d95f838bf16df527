package host

import (
	"slices"

	"example.com/kestrel/internal/wire"
)

// A replica that is its group's only voter needs nobody's vote, so no election shows it that its disk is from
// before the group grew. It goes by what its node hears instead.

// alone reports whether the voters are this site and no other.
func (h *Host) alone(voters []string) bool { return slices.Equal(voters, []string{h.Site}) }

// changedAt is the index of the last membership with other voters than this site that the node knows of, or zero.
func (r *runner) changedAt() uint64 {
	if voters, index := r.host.Roster.Voters(r.id); !r.host.alone(voters) {
		return index
	}
	return 0
}

// barred reports whether the replica must not stand in a recovery election.
func (r *runner) barred() bool {
	if voters, _ := r.core.Voters(); r.host.alone(voters) {
		// The roster is read second, since the inquiry fills it before it ends.
		inquiring, status := r.host.Inquiring != nil && r.host.Inquiring(), r.core.Status()
		if inquiring && status.Trust == wire.Trust_UNPROVEN || r.changedAt() > status.LastIndex || r.host.Retired(r.id) {
			return true
		}
	}
	return r.probation.barred()
}

// leaveIf stops an only voter whose group is known to have committed a membership without it.
func (r *runner) leaveIf(outgrown bool) {
	if outgrown && !r.probation.stamp.Unconfirmed {
		r.stop, r.outgrown = true, true
	}
}

// setAsideOutgrown keeps the files, in case the replica has served from them.
func (r *runner) setAsideOutgrown() error {
	h := r.host
	aside := h.damagedCopy(r.id, h.damagedCopies(r.id))
	r.log.Warn("the replica's files are from before its group grew; it counts as empty", "kept_in", aside)
	return h.renameWhenRoom(r.id, aside)
}
