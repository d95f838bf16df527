package host

import "example.com/kestrel/internal/wire"

// barred reports whether the replica must not stand in a recovery election.
func (r *runner) barred() bool { return r.outgrown() || r.mayBeReplaced() || r.probation.Barred() }

// outgrown reports whether the replica's disk is from when its group had a smaller quorum, as releases before 0.6.0 allowed.
// Such a disk has no mark, so only a recovery election could make it lead.
//
// Say that a group grew from one voter to five. An image of the first site from before is one faulty disk of five,
// and yet all of the membership that it holds. Barred, it waits for the group's leader, and catches up.
func (r *runner) outgrown() bool {
	if !r.small() || r.stamp.Small {
		return false
	}
	if !r.toldOfSize {
		r.toldOfSize = true
		r.log.Warn("the replica's disk has fewer voters than the cluster, so it waits to catch up. If the cluster does have so few, set voters in node.yaml",
			"cluster_voters", r.host.LeastVoters, "disk_quorum", r.core.Quorum())
	}
	return true
}

func (r *runner) small() bool { return r.core.Quorum() <= (r.host.LeastVoters-1)/2 }

// confirmSize lifts the bar for good once the replica has led in spite of it, which takes a mark. Its group can no longer
// grow, so no later image is outgrown. An example is a cluster of one site whose file lists two that never started.
func (r *runner) confirmSize(status *wire.ReplicaStatus) {
	stamp := &r.stamp
	if !status.Leading || stamp.Small || !r.small() || r.growing(status) {
		return
	}
	stamp.Small = true
	if err := r.writeStamp(); err != nil {
		r.fail(err)
	}
}

// growing reports whether an earlier release has left a growth half done.
func (r *runner) growing(status *wire.ReplicaStatus) bool {
	return len(status.Desired.GetSites())/2 >= r.core.Quorum() || len(r.host.Mapped(r.id).GetDesired())/2 >= r.core.Quorum()
}
