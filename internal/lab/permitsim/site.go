package permitsim

import (
	"math"
	"time"

	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/core/lease"
	"example.com/kestrel/internal/core/permit"
	"example.com/kestrel/internal/shared/beat"
	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/wire"
)

const (
	// commitTime is what a leader takes to save a touch. Its replication is not simulated, and not counted.
	commitTime = 100 * time.Millisecond
	// A message takes so long within a region, and between two.
	nearDelay, farDelay = 100 * time.Microsecond, 45 * time.Millisecond

	unarmed = time.Duration(math.MaxInt64)
)

type controller struct{ session, sequence uint64 }

// Site is a node with its controllers.
type Site struct {
	Name string
	// Cut drops all that the site sends and is sent.
	Cut bool
	// Lag delays all that it is sent, as a want of processor time does.
	Lag time.Duration

	fleet       *Fleet
	region      int
	controllers []*controller
	holder      *permit.Holder
	sponsor     *permit.Sponsor
	follows     []group.ID
	armed       time.Duration
}

func (s *Site) start() {
	f := s.fleet
	s.holder = permit.NewHolder(s, f.geography, f.random)
	s.sponsor = permit.NewSponsor(s, f, func(string) string { return "" }, f.random)
	for _, c := range s.controllers {
		s.holder.Open(f.Now, c.session, limits.DefaultTTL, s.Name)
		for _, cell := range s.follows {
			s.holder.Follow(c.session, cell, true)
		}
		f.after(f.upTo(limits.RenewalPeriod), func() { s.renew(c) })
	}
}

// renew is a controller on a busy machine, whose renewals reach its node up to 10 ms late.
func (s *Site) renew(c *controller) {
	f := s.fleet
	f.after(beat.Wait(0, s.holder.UntilBeat(f.Now)), func() { s.renew(c) })
	f.after(f.upTo(10*time.Millisecond), func() {
		c.sequence++
		s.step(func() { s.holder.Renew(f.Now, c.session, c.sequence, permit.Blockage{SentAt: f.Now + 1}) })
	})
}

func (s *Site) step(do func()) {
	f := s.fleet
	do()
	if next := min(s.holder.Advance(f.Now), s.sponsor.Advance(f.Now, permit.Input{})); next < s.armed {
		s.armed = next
		f.after(next-f.Now+f.upTo(time.Millisecond), func() {
			if s.armed == next {
				s.step(func() { s.armed = unarmed })
			}
		})
	}
}

func (s *Site) send(site string, deliver func(*Site)) {
	f, to := s.fleet, s.fleet.byName[site]
	if to != s {
		f.Datagrams++
	}
	if s.Cut || to.Cut {
		return
	}
	delay := nearDelay
	if to.region != s.region {
		delay = farDelay
	}
	f.after(delay+to.Lag, func() { to.step(func() { deliver(to) }) })
}

// Touch implements permit.Surroundings. The cell's first voter leads it. A touch that is lost times out.
func (s *Site) Touch(id group.ID, touch *wire.Touch, within time.Duration, _ bool) {
	f, cell := s.fleet, s.fleet.cells[id]
	done := false
	finish := func(answer *wire.Touched) {
		if !done {
			done = true
			s.holder.Touched(f.Now, id, touch.Number, answer)
		}
	}
	f.after(within, func() { s.step(func() { finish(nil) }) })
	s.send(cell.voters[0], func(leader *Site) {
		answer := &wire.Touched{Index: cell.position + 1}
		cell.register.SetTime(f.Now, true, true)
		for _, touched := range touch.Sessions {
			session := cell.byID[lease.SessionID(touched.Session)]
			cell.register.Touch(*session, touch, touched, f.Now)
			answer.Attachments = append(answer.Attachments, session.Attachment)
			answer.Newest = append(answer.Newest, session.Newest)
			answer.Barriers = append(answer.Barriers, session.Barrier)
		}
		f.after(commitTime, func() { leader.send(s.Name, func(*Site) { finish(answer) }) })
	})
}

// Confirm implements permit.Surroundings.
func (s *Site) Confirm(uint64, []*wire.Confirmation) {}

// ToVoter implements permit.Network. One register for each cell stands for those of all its voters.
func (s *Site) ToVoter(site string, envelope *wire.Envelope) {
	payload := wire.Encode(envelope)
	s.send(site, func(*Site) {
		envelope := &wire.Envelope{}
		must(envelope.UnmarshalVT(payload))
		register := s.fleet.cells[group.ID(envelope.Group)].register
		register.SetTime(s.fleet.Now, true, true)
		register.Hear(envelope.Withdrawal)
	})
}

// ToNode implements permit.Network.
func (s *Site) ToNode(site string, message *wire.RenewalMessage) {
	payload := wire.Encode(message)
	s.send(site, func(to *Site) {
		message := &wire.RenewalMessage{}
		must(message.UnmarshalVT(payload))
		if message.Sponsor.Answer {
			to.holder.Receive(s.fleet.Now, s.Name, message.Sponsor)
		} else {
			to.sponsor.Receive(s.fleet.Now, s.Name, message.Sponsor)
		}
	})
}

func must(err error) {
	if err != nil {
		panic(err)
	}
}
