package replica

import (
	"time"

	"go.etcd.io/raft/v3"

	"example.com/kestrel/internal/core/stream"
	"example.com/kestrel/internal/wire"
)

// flow is whether the log's connection to a peer carries anything. Heartbeats are datagrams, and can pass
// where it does not. A leader always watches its flows; the others do so while they may need a new one.
type flow struct {
	watched bool
	// provenAt is a time at which the connection is known to have worked both ways.
	provenAt, probedAt time.Duration
}

func (r *Replica) clogged(p *peer) bool {
	return p.watched && r.now-p.provenAt > cloggedAfter+r.ownDelay()
}

// ownDelay is how much of a wait may be this replica's own doing, or its leader's. One whose own node is held up
// for longer than it would give a leader cannot ask better of any: held up for 2.1 s, it waits 7 s in place of 4.
func (r *Replica) ownDelay() time.Duration {
	switch {
	case r.Starved:
		return starvedPatience + min(slowerBy*max(r.Longest-suspectAfter, 0), 2*starvedPatience)
	case r.LeaderStarved():
		return starvedPatience
	}
	return 0
}

// Commits reports whether the group has a leader that, as far as this replica knows, can commit.
func (r *Replica) Commits() bool {
	if p := r.peer(r.Leader()); p != nil {
		return !p.heartbeat.Stalling
	}
	return r.Leading() && r.stalledFor() < stallingAfter
}

// LeaderStarved reports whether the last leader that this replica followed said that it was short of processor time.
func (r *Replica) LeaderStarved() bool {
	p := r.peer(r.election.leaderSite)
	return p != nil && p.heartbeat.Starved && r.role != raft.StateLeader
}

// stalledFor is how long ago a leader last knew that it could commit. Over links that lose most packets
// a probe gets through now and then, and no entry does. To wait for slow disks is no stall.
func (r *Replica) stalledFor() time.Duration {
	return r.now - min(r.steering.flowedAt, r.steering.progressAt+r.steering.diskDelay)
}

// flowedAt is the last time at which the connections to a majority are known to have worked, unless that
// is before another.
func (r *Replica) flowedAt(at time.Duration) time.Duration {
	if r.flowsWithin(0) {
		return r.now
	}
	for _, p := range r.peers {
		if p.provenAt > at && r.flowsWithin(r.now-p.provenAt) {
			at = p.provenAt
		}
	}
	return at
}

func (r *Replica) flowsWithin(age time.Duration) bool {
	return r.Majority(func(site string) bool {
		p := r.peer(site)
		return p == nil || r.now-p.provenAt <= age
	})
}

// watchFlows probes the connections, busy ones too: a follower sends nothing else that is large.
func (r *Replica) watchFlows() {
	leader := r.peer(r.election.leaderSite)
	needed := r.role == raft.StateLeader || r.now-r.election.ledAt > r.Scaled(missedAfter) || leader != nil && leader.heartbeat.Stalling
	for _, p := range r.peers {
		switch {
		case needed && !p.watched:
			p.watched, p.provenAt = true, max(p.provenAt, r.now-cloggedAfter+firstProbeTime)
		case !needed && r.now-p.provenAt < probeEvery:
			p.watched = false
		}
		r.probe(p)
	}
}

// probe fills a packet. A leader that only smaller ones reach could commit, and yet take no write.
func (r *Replica) probe(p *peer) {
	if p.watched && r.hears(p) && r.now-p.probedAt >= probeEvery {
		p.probedAt = r.now
		r.send(p.site, PathLog, &wire.Envelope{Probe: &wire.LogProbe{Origin: r.origin, SentAt: int64(r.now), Padding: stream.FullPacket[:]}})
	}
}

func (r *Replica) onProbe(from string, probe *wire.LogProbe) {
	if !probe.Echo {
		probe.Echo = true
		r.send(from, PathLog, &wire.Envelope{Probe: probe})
	} else if p := r.peer(from); p != nil && probe.Origin == r.origin {
		p.provenAt = max(p.provenAt, time.Duration(probe.SentAt))
	}
}

// noteClogs logs each peer that is heard and yet cannot be reached, since nothing else would show why.
func (r *Replica) noteClogs() {
	for _, p := range r.peers {
		if !r.clogged(p) {
			p.clogLogged = false
		} else if !p.clogLogged && r.now-p.heardAt < TickPeriod && p.heartbeat.HearsYou && r.now-p.soundSince > cloggedAfter {
			p.clogLogged = true
			r.Logger.Warn("datagrams pass but TCP does not, or only late; check firewalls and the path's MTU", "peer", p.site)
		}
	}
}
