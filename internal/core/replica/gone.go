package replica

import (
	"time"

	"go.etcd.io/raft/v3"

	"example.com/kestrel/internal/shared/patience"
)

// Gone says that a site's node is likely not running. If that is the leader, the voters take only the
// time that they need to hear from each other. Its next heartbeat would undo this.
//
// A voter 90 ms away sees the connection end after 45 ms, and its own dial refused after 135. So its word, and the
// tail of its log, reach the leader's neighbour after two round trips.
func (r *Replica) Gone(site string) {
	e := &r.election
	if site != e.leaderSite || r.role == raft.StateLeader || !r.ledWithin(r.Scaled(suspectAfter)) {
		return
	}
	e.gone = true
	e.ledAt = min(e.ledAt, r.now-r.Scaled(lateAfter))
	e.patience = patience.Patience{}
	farthest := time.Duration(0)
	for _, p := range r.peers {
		p.heartbeatDue = true
		farthest = max(farthest, r.distance(p.site))
	}
	e.lostAt = min(e.lostAt, r.now+min(max(2*farthest, r.Scaled(TickPeriod)), 2*r.Scaled(TickPeriod))+goneSlack)
}

// ledWithin reports whether a leader has been heard within a time, and is not known to have gone since.
func (r *Replica) ledWithin(age time.Duration) bool {
	return !r.election.gone && r.now-r.election.ledAt < age
}
