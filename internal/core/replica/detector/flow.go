package detector

import "time"

// flow is whether the log's connection to a peer passes anything. Heartbeats are datagrams, and can pass
// where it does not. A leader always watches its flows; the others do so while they may need a new one.
type flow struct {
	watched, reported bool
	// provenAt is a time at which the connection is known to have worked both ways.
	provenAt, probedAt time.Duration
}

// Clogged reports whether the log's connection to the peer is watched, and has passed nothing for too long.
func (p *Peer) Clogged() bool {
	d := p.detector
	return p.flow.watched && d.now-p.flow.provenAt > cloggedAfter+d.OwnDelay()
}

// NewlyClogged reports, once for each clog, that the peer is heard and yet cannot be reached.
func (p *Peer) NewlyClogged() bool {
	if !p.Clogged() {
		p.flow.reported = false
		return false
	}
	if p.flow.reported {
		return false
	}
	p.flow.reported = p.detector.now-p.HeardAt < Period && p.Heartbeat.HearsYou && p.SoundFor() > cloggedAfter
	return p.flow.reported
}

// FlowedAt is the last time at which the connections to a majority are known to have worked, unless that
// is before another.
func (d *Detector) FlowedAt(at time.Duration, majority func(counts func(site string) bool) bool) time.Duration {
	flowsSince := func(since time.Duration) bool {
		return majority(func(site string) bool {
			p := d.peer(site)
			return p == nil || p.flow.provenAt >= since || p.Heartbeat.Witness && p.Heard()
		})
	}
	if flowsSince(d.now) {
		return d.now
	}
	for _, p := range d.peers {
		if p.flow.provenAt > at && flowsSince(p.flow.provenAt) {
			at = p.flow.provenAt
		}
	}
	return at
}

// WatchFlows decides, at each tick, which connections are probed.
func (d *Detector) WatchFlows() {
	leader := d.peer(d.leader.site)
	needed := d.leads || d.SinceLed() > d.Scaled(TwoMissedAfter) || leader != nil && leader.Heartbeat.Stalling
	for _, p := range d.peers {
		f := &p.flow
		switch {
		case p.Heartbeat.Witness:
			// No commit depends on its connection.
			f.watched = false
		case needed && !f.watched:
			f.watched = true
			f.provenAt = max(f.provenAt, d.now-cloggedAfter+firstProbeTime)
		case !needed && d.now-f.provenAt < probeEvery:
			f.watched = false
		}
	}
}

// TakeProbe reports whether the connection must be probed now. Busy ones are too: a follower sends nothing else that is large.
func (p *Peer) TakeProbe() bool {
	now := p.detector.now
	if !p.flow.watched || !p.Heard() || now-p.flow.probedAt < probeEvery {
		return false
	}
	p.flow.probedAt = now
	return true
}

// ProbeReturned takes the echo of a probe.
func (p *Peer) ProbeReturned(sentAt time.Duration) { p.flow.provenAt = max(p.flow.provenAt, sentAt) }

// AppendAnswered shows that the connection works, but only a probe ends a clog. Each new connection passes a small
// append before it wedges again.
func (p *Peer) AppendAnswered() {
	if !p.Clogged() {
		p.flow.provenAt = p.detector.now
	}
}
