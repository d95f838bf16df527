package host

import (
	"time"

	"example.com/kestrel/internal/wire"
)

// An only voter that knows no other site listens this long for one. Its group's voters dial it twice a second.
const listensFor = 5 * time.Second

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

func (r *runner) small() bool { return r.core.Quorum() <= r.host.LeastVoters/2 }

func (r *runner) onlyVoter() bool {
	voters, _ := r.core.Voters()
	return len(voters) == 1 && voters[0] == r.host.Site
}

// mayBeReplaced reports whether an only voter has yet to find out that it still is one. Under releases before 0.6.0 its
// place could move to a second site, or its cluster could grow. The second site's maps would say so. A machine from
// before a growth knows no site to ask, and can only wait to be called.
func (r *runner) mayBeReplaced() bool {
	h := r.host
	if r.stamp.Small || r.continuous || h.Outside == nil || !r.onlyVoter() || r.core.Status().Trust == wire.Trust_VOUCHED {
		return false
	}
	return h.now() < listensFor || h.Outside.Listed() && !h.Outside.Reached()
}

// checkAlone stops an only voter, and its node, once another site shows that its cluster has grown.
func (r *runner) checkAlone() {
	if h := r.host; h.Outside != nil && r.onlyVoter() {
		if err := h.Outside.Grown(); err != nil {
			r.stop = true
			r.refuse(err)
		}
	}
}

// Outside is what a node has found out about other sites.
type Outside interface {
	// Listed reports whether its files or maps name any, and Reached whether it has had one's maps since it started.
	Listed() bool
	Reached() bool
	// Grown returns an error if a site of the cluster has called that neither its files nor its maps know.
	Grown() error
}

// confirmSize lifts the bars for good once the replica has led in spite of them, which takes a mark. Its group can no longer
// grow, so no later image is outgrown. An example is a cluster of one site whose file lists two that never started.
func (r *runner) confirmSize(status *wire.ReplicaStatus) {
	stamp := &r.stamp
	if !status.Leading || stamp.Small {
		return
	}
	// That nobody has called shows nothing for the next boot.
	alone := r.onlyVoter() && (r.continuous || r.host.Outside != nil && r.host.Outside.Listed())
	if !r.small() && !alone {
		return
	}
	// An earlier release may have left a growth half done.
	if len(status.Desired.GetSites())/2 >= r.core.Quorum() || len(r.host.Mapped(r.id).GetDesired())/2 >= r.core.Quorum() {
		return
	}
	stamp.Small = true
	if err := r.writeStamp(); err != nil {
		r.fail(err)
	}
}
