package detector

import (
	"time"

	"example.com/kestrel/internal/shared/patience"
)

// leader is the last one that was heard to have a majority.
type leader struct {
	site    string
	heardAt time.Duration
	// gone says that its machine has refused a connection since.
	gone bool
	// slow says that it has said that it is, or has seemed so, since some time.
	slow      bool
	slowSince time.Duration
	// patience comes from its silences that have ended.
	patience patience.Patience
}

// HeardLeader says that a site leads now.
func (d *Detector) HeardLeader(site string) {
	d.leader.site = site
	d.leader.heardAt = d.now
	d.leader.gone = false
}

// LearnPatience comes between a leader's heartbeat and HeardLeader. A leader that is only slow loses no heartbeat,
// and a lossy one deserves no patience. After a silence of 0.65 s with none lost, the next may last 1.2 s longer.
func (d *Detector) LearnPatience(p *Peer) {
	l := &d.leader
	if p.Site == l.site {
		silence := d.SinceLed()
		l.patience.Pass(silence)
		if p.loss.missed == 0 && silence < outageAfter {
			l.patience.Raise(min(patienceFactor*(silence-d.Scaled(TwoMissedAfter)), mostPatience))
		}
	}
	if p.Heartbeat.Starved {
		// Its successor would be starved too, and would first have to shake hands with every site.
		l.patience.Raise(starvedPatience)
	}
}

// LeaderDeposed says that a later term has begun.
func (d *Detector) LeaderDeposed() { d.leader.heardAt = longAgo }

// LeaderGone says that a site's node is likely not running, and reports whether that is news of the leader.
func (d *Detector) LeaderGone(site string) bool {
	l := &d.leader
	if site != l.site || d.leads || !d.LedWithin(SuspectAfter) {
		return false
	}
	l.gone = true
	l.heardAt = min(l.heardAt, d.now-d.Scaled(LateAfter))
	l.patience = patience.Patience{}
	return true
}

// LeaderGivesWay says that the leader has named successors, and reports whether it was still heeded until now.
func (d *Detector) LeaderGivesWay() bool {
	d.leader.patience = patience.Patience{}
	if d.SinceLed() >= HeedFor {
		return false
	}
	d.leader.heardAt = d.now - HeedFor
	return true
}

// LastLeader is the site that was last heard to lead, however long ago, or empty.
func (d *Detector) LastLeader() string { return d.leader.site }

// LedAt is when that was.
func (d *Detector) LedAt() time.Duration { return d.leader.heardAt }

// SinceLed is how long ago that was.
func (d *Detector) SinceLed() time.Duration { return d.now - d.leader.heardAt }

// HadLeader is false until a leader is heard, and again once it is deposed.
func (d *Detector) HadLeader() bool { return d.leader.heardAt != longAgo }

// LedWithin reports whether a leader has been heard within a time, which it scales, and is not known to have gone since.
func (d *Detector) LedWithin(usual time.Duration) bool {
	return !d.leader.gone && d.SinceLed() < d.Scaled(usual)
}

// Content reports whether the replica is a follower whose leader's heartbeats come on time.
func (d *Detector) Content() bool { return !d.leads && d.SinceLed() < d.Scaled(LateAfter) }

// Patience is how much longer than usual the leader may be silent.
func (d *Detector) Patience() time.Duration { return d.leader.patience.Extra() }

// LeaderStarved reports whether the last leader that this replica followed said that it was short of processor time.
func (d *Detector) LeaderStarved() bool {
	p := d.peer(d.leader.site)
	return p != nil && p.Heartbeat.Starved && !d.leads
}

// noteSlowLeader follows whether the leader has said that it is slow, or seems so.
func (d *Detector) noteSlowLeader() {
	l := &d.leader
	if p := d.peer(l.site); p == nil || !p.Heartbeat.Slow && p.RoundTrip() <= SlowCommit {
		l.slow = false
	} else if !l.slow {
		l.slow, l.slowSince = true, d.now
	}
}

// Measuring reports whether followers should not rest, since one of them may have to replace a slow leader. They measure their round
// trips once as that begins, and then at their usual pace: if all are late, more heartbeats would show nothing. Only many show loss.
func (d *Detector) Measuring() bool {
	p := d.peer(d.leader.site)
	if p == nil || !d.leader.slow {
		return false
	}
	return d.now-d.leader.slowSince < measureFor || p.Heartbeat.Lossy || p.loss.gaps() > 0 || p.Heartbeat.Gaps > 0
}

// measured reports whether a follower that rests has been measured since the leader became slow.
func (p *Peer) measured() bool {
	d := p.detector
	return d.leader.slow && !d.leads && p.Heartbeat.Content && p.echo.sentAt >= d.leader.slowSince
}

// LeaderGaveUp reports whether the leader has said that it has no majority. A starved one
// says so only after its own patience, so its followers owe it no more.
func (d *Detector) LeaderGaveUp() bool {
	p := d.peer(d.leader.site)
	return p != nil && !p.Heartbeat.Leading && !p.Heartbeat.InTouch
}

// LeaderIsGone reports whether the leader's machine has refused a connection since its last heartbeat.
func (d *Detector) LeaderIsGone() bool { return d.leader.gone }
