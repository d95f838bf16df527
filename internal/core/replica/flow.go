package replica

import (
	"time"

	"example.com/kestrel/internal/core/replica/detector"
	"example.com/kestrel/internal/core/stream"
	"example.com/kestrel/internal/wire"
)

// Commits reports whether the group has a leader that, as far as this replica knows, can commit.
func (r *Replica) Commits() bool {
	if p := r.peer(r.Leader()); p != nil {
		return !p.Heartbeat.Stalling
	}
	return r.Leading() && r.stalledFor() < detector.StallingAfter
}

// stalledFor is how long ago a leader last knew that it could commit. Over links that lose most packets
// a probe gets through now and then, and no entry does. To wait for slow disks is no stall.
func (r *Replica) stalledFor() time.Duration {
	return r.now - min(r.steering.flowedAt, r.steering.progressAt+r.steering.diskDelay)
}

// watchFlows probes the log's connections. It logs each peer that is heard and yet cannot be reached, since nothing else would show why.
func (r *Replica) watchFlows() {
	r.detector.WatchFlows()
	for _, p := range r.peers {
		r.probe(p)
		if p.NewlyClogged() {
			r.Logger.Warn("datagrams pass but TCP does not, or only late; check firewalls and the path's MTU", "peer", p.Site)
		}
	}
}

// probe fills a packet. A leader that only smaller ones reach could commit, and yet take no write.
func (r *Replica) probe(p *peer) {
	if p.TakeProbe() {
		r.send(p.Site, PathLog, &wire.Envelope{Probe: &wire.LogProbe{Origin: r.origin, SentAt: int64(r.now), Padding: stream.FullPacket[:]}})
	}
}

func (r *Replica) onProbe(from string, probe *wire.LogProbe) {
	if !probe.Echo {
		probe.Echo = true
		r.send(from, PathLog, &wire.Envelope{Probe: probe})
	} else if p := r.peer(from); p != nil && probe.Origin == r.origin {
		p.ProbeReturned(time.Duration(probe.SentAt))
	}
}
