package host

// barred reports whether the replica must not stand in a recovery election.
func (r *runner) barred() bool { return r.outgrown() || r.probation.barred() }

// outgrown reports whether the replica's disk is from when its group had a smaller quorum, as releases before 0.6.0 allowed.
// Such a disk has no mark, so only a recovery election could make it lead.
//
// Say that a group grew from one voter to five. An image of the first site from before is one faulty disk of five,
// and yet all of the membership that it holds. Barred, it waits for the group's leader, and catches up.
func (r *runner) outgrown() bool {
	if r.core.Quorum() > r.host.LeastVoters/2 {
		return false
	}
	if !r.toldOfSize {
		r.toldOfSize = true
		r.log.Warn("the replica's disk has fewer voters than the cluster, so it waits to catch up. If the cluster does have so few, set voters in node.yaml",
			"cluster_voters", r.host.LeastVoters, "disk_quorum", r.core.Quorum())
	}
	return true
}
