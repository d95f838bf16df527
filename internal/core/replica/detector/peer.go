package detector

import (
	"slices"
	"time"

	"example.com/kestrel/internal/wire"
)

// Peer is another site of the group. Only the detector changes its fields.
type Peer struct {
	Site string
	// Heartbeat is the last one, or empty before the first. HeardAt is when it came.
	Heartbeat *wire.Heartbeat
	HeardAt   time.Duration

	detector *Detector
	// heardRan is how long this replica had run by HeardAt.
	heardRan time.Duration
	// exchangedAt is the time of the last heartbeat which said that the peer hears this replica.
	exchangedAt time.Duration
	soundSince  time.Duration
	// reportedSilent says that TakeLost has told of the peer's present silence, and restarted that it has yet to tell of its start.
	reportedSilent, restarted bool

	loss loss
	echo echo
	flow flow
}

// Add begins to follow a site.
func (d *Detector) Add(site string) *Peer {
	p := &Peer{
		Site: site, Heartbeat: &wire.Heartbeat{}, HeardAt: longAgo,
		detector: d, heardRan: d.ran, exchangedAt: longAgo,
		echo: echo{sentAt: longAgo}, flow: flow{provenAt: longAgo, probedAt: longAgo},
	}
	d.peers = append(d.peers, p)
	return p
}

// Remove forgets a site that has left the group.
func (d *Detector) Remove(p *Peer) {
	d.peers = slices.DeleteFunc(d.peers, func(other *Peer) bool { return other == p })
}

// peer is nil for the detector's own site.
func (d *Detector) peer(site string) *Peer {
	for _, p := range d.peers {
		if p.Site == site {
			return p
		}
	}
	return nil
}

// Take notes a heartbeat, and reports whether the peer has started again since the last.
func (p *Peer) Take(heartbeat *wire.Heartbeat) (restarted bool) {
	d := p.detector
	if !p.Heard() || !heartbeat.Standing || heartbeat.Lagging || heartbeat.Replica != p.Heartbeat.Replica {
		p.soundSince = d.now
	}
	restarted = heartbeat.Number < p.Heartbeat.Number/2
	p.restarted = p.restarted || restarted
	p.Heartbeat = heartbeat
	p.HeardAt = d.now
	p.heardRan = d.ran
	if heartbeat.HearsYou {
		p.exchangedAt = d.now
	}
	p.loss.take(heartbeat.Number)
	p.echo.take(d.now, heartbeat)
	return restarted
}

// Describe fills in what the peer's own detector reads in the next heartbeat.
func (p *Peer) Describe(heartbeat *wire.Heartbeat) {
	d := p.detector
	p.loss.sent++
	heartbeat.Number = p.loss.sent
	heartbeat.Gaps = p.loss.gaps()
	heartbeat.HearsYou = p.Heard()
	heartbeat.Content = d.Content() || d.witness
	heartbeat.Starved = d.strain.Starved
	heartbeat.DiskMs = Milliseconds(d.DiskTime())
	heartbeat.SentMs = uint64(d.now.Milliseconds())
	heartbeat.EchoMs = p.Heartbeat.SentMs
	heartbeat.HeldMs = Milliseconds(d.now - p.HeardAt)
	for _, other := range d.peers {
		if !other.Exchanges() {
			heartbeat.Misses = append(heartbeat.Misses, other.Site)
		}
		if other.Heard() && p.Heartbeat.Leading && slices.Contains(p.Heartbeat.Misses, other.Site) {
			heartbeat.Finds = append(heartbeat.Finds, other.Site)
		}
	}
}

// Heard takes a resting peer to be there for as long as the leader is. Between a leader and a follower of which either is
// starved, heartbeats are sent or read late. Neither then gives up on the other sooner than the leader would be replaced.
//
// A witness may always be resting. To miss it late costs nothing, since no leader can be elected without most full voters.
func (p *Peer) Heard() bool {
	d := p.detector
	silence := d.now - p.HeardAt
	if (d.witness || p.Heartbeat.Witness) && silence < d.Scaled(HeardFor)+RestPeriod {
		return true
	}
	starved := d.strain.Starved || p.Heartbeat.Starved
	if starved && (d.leads || p.Site == d.leader.site) {
		return silence < d.Scaled(SuspectAfter)+max(starvedPatience, d.OwnDelay())
	}
	limit := d.Scaled(HeardFor)
	if p.Heartbeat.Content && d.SinceLed() < limit {
		limit += RestPeriod
	}
	return silence < limit
}

// Exchanges reports whether heartbeats pass both ways.
func (p *Peer) Exchanges() bool { return p.Heard() && p.Heartbeat.HearsYou }

// SilentFor is how long this replica has run since the peer's last heartbeat.
func (p *Peer) SilentFor() time.Duration { return p.detector.ran - p.heardRan }

// SoundFor is how long ago the peer's latest spell of being heard, able to vote and not lagging began.
func (p *Peer) SoundFor() time.Duration { return p.detector.now - p.soundSince }

// BeyondLink reports whether another peer hears one that this leader does not. Then only a link is broken,
// and the controllers beyond it need that voter for their majority.
func (p *Peer) BeyondLink() bool {
	return slices.ContainsFunc(p.detector.peers, func(other *Peer) bool {
		return other.Heard() && slices.Contains(other.Heartbeat.Finds, p.Site)
	})
}

// missed reports whether the link to the peer has failed. A starved replica's heartbeats are often late, so it waits longer to say so.
func (p *Peer) missed() bool {
	d := p.detector
	return !p.Exchanges() && (!d.strain.Starved || d.now-p.exchangedAt >= SuspectAfter+d.OwnDelay())
}

// MoreMissed is how many more of the voters a site misses than this replica does.
func (d *Detector) MoreMissed(site string) (more int) {
	other := d.peer(site)
	if other == nil {
		return 0
	}
	for _, voter := range d.voters {
		if slices.Contains(other.Heartbeat.Misses, voter) {
			more++
		}
		if p := d.peer(voter); p != nil && p.missed() {
			more--
		}
	}
	return more
}

// VotersHeard yields, for each voter but a witness, for how long no heartbeat has passed one way or the other.
func (d *Detector) VotersHeard(yield func(site string, ago time.Duration) bool) {
	for _, site := range d.voters {
		ago := time.Duration(0)
		if p := d.peer(site); p != nil {
			if p.Heartbeat.Witness {
				continue
			}
			ago = d.now - p.HeardAt
			if !p.Heartbeat.HearsYou {
				ago = max(ago, p.HeardAt-p.exchangedAt+d.Scaled(HeardFor))
			}
		}
		if !yield(site, ago) {
			return
		}
	}
}

// TakeLost returns the sites that have fallen silent or started again since it last told of them. The first call
// names the detector's own.
func (d *Detector) TakeLost() (sites []string) {
	for _, p := range d.peers {
		silent := p.SilentFor() > SuspectAfter && !p.Heard()
		if p.restarted || silent && !p.reportedSilent {
			sites = append(sites, p.Site)
		}
		p.restarted = false
		p.reportedSilent = silent
	}
	if !d.reportedStart {
		d.reportedStart = true
		sites = append(sites, d.site)
	}
	return sites
}

// ReportedSilent reports whether the peer was silent at the last call of TakeLost.
func (p *Peer) ReportedSilent() bool { return p.reportedSilent }
