package replica

import (
	"slices"
	"time"

	"example.com/kestrel/internal/core/replica/detector"
)

// bridgeAfter is how long another voter must have reached more than the leader. It outlasts the time for
// which a resting follower takes a dead peer to be there.
const bridgeAfter = detector.RestPeriod + detector.HeardFor + 300*time.Millisecond

// bridge hands the leadership to a voter that reaches more of the others, and reports whether it has. One beyond
// a broken link gets no log, so it cannot vouch for a new attachment, and the controllers there need it for their majority.
// A starved leader hands over only to one that is not. One whose own links come and go cannot tell who reaches more.
func (r *Replica) bridge() bool {
	s := &r.steering
	better := func(site string) bool {
		p := r.peer(site)
		return p != nil && p.Exchanges() && r.detector.MoreMissed(site) < 0 && (!r.Starved || !p.Heartbeat.Starved)
	}
	if s.outreachedSince == 0 || r.detector.LatelyAlone() || !slices.ContainsFunc(r.membership.VoterSites, better) {
		s.outreachedSince = r.now
	}
	if r.now-s.outreachedSince < bridgeAfter || !r.handOver(bridgeAfter, better) {
		return false
	}
	s.outreachedSince = r.now
	return true
}
