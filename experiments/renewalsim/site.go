package renewalsim

import (
	"cmp"
	"time"

	"example.com/kestrel/experiments/relays"
	"example.com/kestrel/experiments/relays/roles"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/core/permit"
	"example.com/kestrel/internal/shared/beat"
	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/wire"
)

// headerBytes is what IPv4, UDP and the transport add to a datagram, beside the sender's name.
const headerBytes = 20 + 8 + 19 + 16

// Counts is what a fleet has sent. Bytes include all headers. Touches and their answers count as datagrams.
type Counts struct {
	Datagrams, Bytes, WideAreaBytes int
	// Largest is the largest payload.
	Largest int
	// Busy is the real time spent in the cores and their codecs.
	Busy time.Duration
}

// Load is what one site has done.
type Load struct {
	Sent, Received int
	Busy           time.Duration
}

type controller struct{ session, sequence uint64 }

// Site is a node with its controllers.
type Site struct {
	Name string
	// Session is that of the first.
	Session uint64
	Load
	// Cut drops all that the site sends and is sent, and Stranded all that is for or from another region.
	Cut, Stranded bool
	// Lag delays all that it is sent, as a want of processor time does.
	Lag time.Duration

	fleet       *Fleet
	region      int
	controllers []*controller
	// They hold leases in home, if in no other.
	home    group.ID
	holder  *permit.Holder
	sponsor *permit.Sponsor
	follows []group.ID
	node    *relays.Node
	voters  map[group.ID]*relays.Voter
	// copied is the position of each cell as its voter here knows it.
	copied map[group.ID]uint64
	armed  time.Duration
}

// Restart makes the node forget all but its controller.
func (s *Site) Restart() {
	f := s.fleet
	layout := f.layouts[s.region]
	if f.Direct {
		layout = &roles.Layout{Ring: []string{s.Name}, RelayCount: 1}
	}
	s.node = relays.NewNode(relayed{s}, f, s.Name, func() *roles.Layout { return layout })
	s.voters, s.copied, s.armed = map[group.ID]*relays.Voter{}, map[group.ID]uint64{}, relays.Never
	if f.Permits {
		s.startPermits()
		return
	}
	for _, c := range s.controllers {
		s.node.Open(c.session, limits.DefaultTTL)
		for _, cell := range s.follows {
			s.node.Follow(c.session, cell, f.Holds)
		}
	}
}

func (s *Site) holdsIn(cell group.ID) bool { return s.fleet.Holds || cell == s.home }

// Votes reports whether the site has heard a digest as a voter.
func (s *Site) Votes() bool { return len(s.voters) > 0 }

// Reported counts the sessions that the site's voters report.
func (s *Site) Reported() (sessions int) {
	for _, voter := range s.voters {
		voter.SetTime(s.fleet.Now, true)
		report, _, _ := voter.Report()
		sessions += len(report.Silent)
	}
	return sessions
}

// renew is a controller on a busy machine, whose renewals reach its node up to 10 ms late.
func (s *Site) renew(c *controller) {
	f, wait := s.fleet, limits.RenewalPeriod
	switch {
	case f.OffBeat:
	case f.Permits:
		wait = beat.Wait(0, s.holder.UntilBeat(f.Now))
	default:
		wait = beat.Wait(0, s.node.UntilBeat(f.Now))
	}
	f.after(wait, func() { s.renew(c) })
	f.after(f.upTo(10*time.Millisecond), func() {
		if c.sequence++; f.Renewed != nil {
			f.Renewed(c.session, c.sequence)
		}
		s.step(func() {
			if f.Permits {
				s.holder.Renew(f.Now, c.session, c.sequence, permit.Blockage{SentAt: f.Now + 1})
			} else {
				s.node.Renew(f.Now, c.session, c.sequence, relays.WayWell)
			}
		})
	})
}

func (s *Site) advance() time.Duration {
	if now := s.fleet.Now; s.fleet.Permits {
		return min(s.holder.Advance(now), s.sponsor.Advance(now, permit.Input{}))
	}
	return s.node.Advance(s.fleet.Now)
}

func (s *Site) step(do func()) {
	f, began := s.fleet, time.Now()
	do()
	if next := s.advance(); next < s.armed {
		s.armed = next
		f.after(next-f.Now+f.upTo(time.Millisecond), func() {
			if s.armed == next {
				s.step(func() { s.armed = relays.Never })
			}
		})
	}
	took := time.Since(began)
	f.Busy, s.Busy = f.Busy+took, s.Busy+took
}

func (s *Site) send(site string, message interface{ MarshalVT() ([]byte, error) }, deliver func(*Site, []byte)) {
	f, to := s.fleet, s.fleet.byName[site]
	payload := wire.Encode(message)
	size, far := headerBytes+len(s.Name)+len(payload), to.region != s.region
	if to != s {
		s.Sent++
		to.Received++
		f.Datagrams, f.Bytes, f.Largest = f.Datagrams+1, f.Bytes+size, max(f.Largest, len(payload))
	}
	delay := 100 * time.Microsecond
	if far {
		f.WideAreaBytes, delay = f.WideAreaBytes+size, cmp.Or(f.RoundTrip, 90*time.Millisecond)/2
		if f.Jitter > 0 {
			delay += f.upTo(f.Jitter / 2)
		}
	}
	if s.Cut || to.Cut || far && (f.Split || s.Stranded || to.Stranded || f.random.Float64() < f.Loss) || !far && to != s && f.random.Float64() < f.NearLoss {
		return
	}
	if f.Severed != nil && f.Severed(s, to) {
		return
	}
	for again := true; again; again = far && f.random.Float64() < f.Duplication {
		if f.random.Float64() < f.Late {
			delay += f.upTo(5 * time.Second)
		}
		f.after(delay+to.Lag, func() { to.step(func() { deliver(to, payload) }) })
	}
}

func must(err error) {
	if err != nil {
		panic(err)
	}
}
