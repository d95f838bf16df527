package replica

import (
	"slices"
	"time"
)

// bridgeAfter is how long another voter must have reached more than the leader. It outlasts the time for
// which a resting follower takes a dead peer to be there.
const bridgeAfter = restPeriod + HeardFor + 300*time.Millisecond

// exchanges reports whether heartbeats pass both ways.
func (r *Replica) exchanges(p *peer) bool { return r.hears(p) && p.heartbeat.HearsYou }

// misses reports whether the link to a peer has failed. A starved replica's heartbeats are often late, so it waits longer to say so.
func (r *Replica) misses(p *peer) bool {
	return !r.exchanges(p) && (!r.Starved || r.now-p.exchangedAt >= suspectAfter+r.ownDelay())
}

// moreMissed is how many more of the voters a peer misses than this replica does.
func (r *Replica) moreMissed(site string) (more int) {
	other := r.peer(site)
	if other == nil {
		return 0
	}
	for _, voter := range r.membership.voterSites {
		if slices.Contains(other.heartbeat.Misses, voter) {
			more++
		}
		if p := r.peer(voter); p != nil && r.misses(p) {
			more--
		}
	}
	return more
}

// bridge hands the leadership to a voter that reaches more of the others, and reports whether it has. One beyond
// a broken link gets no log, so it cannot vouch for a new attachment, and the controllers there need it for their majority.
// A starved leader hands over only to one that is not.
func (r *Replica) bridge() bool {
	s := &r.steering
	better := func(site string) bool {
		p := r.peer(site)
		return p != nil && r.exchanges(p) && r.moreMissed(site) < 0 && (!r.Starved || !p.heartbeat.Starved)
	}
	if s.outreachedSince == 0 || !slices.ContainsFunc(r.membership.voterSites, better) {
		s.outreachedSince = r.now
	}
	if r.now-s.outreachedSince < bridgeAfter || !r.handOver(bridgeAfter, better) {
		return false
	}
	s.outreachedSince = r.now
	return true
}
