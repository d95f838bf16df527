package sim

import (
	"fmt"
	"math/rand/v2"
	"time"

	"example.com/kestrel/internal/config/topology"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/core/permit"
	"example.com/kestrel/internal/core/stream"
	"example.com/kestrel/internal/wire"
)

// permits runs a node's holder and sponsor, as package host does. It dies with the node's process.
type permits struct {
	*site
	holder                    *permit.Holder
	sponsor                   *permit.Sponsor
	holderArmed, sponsorArmed time.Duration
	// later has what the holder has asked for, which may call it again.
	later []func()
}

func (s *site) newPermits() *permits {
	var regions []topology.Region
	for number := range s.w.regions {
		region := topology.Region{Name: fmt.Sprint(number)}
		for _, each := range s.w.region(number) {
			region.Sites = append(region.Sites, topology.Site{Name: each.name, Region: region.Name})
		}
		regions = append(regions, region)
	}
	fleet := topology.New(regions)
	p := &permits{site: s, holderArmed: permit.Never, sponsorArmed: permit.Never}
	random := rand.New(rand.NewPCG(s.w.random.Uint64(), 0))
	p.holder = permit.NewHolder(p, &permit.Layout{Roster: &s.roster, Topology: func() *topology.Topology { return fleet }}, random)
	// The beat is by the wall clock, which is taken to be right when the node starts.
	p.holder.SetBeat(-s.w.now)
	p.sponsor = permit.NewSponsor(s, &s.roster, fleet.RegionOf, random)
	p.sponsor.Site = s.name
	p.sponsor.VotersPassOn = func() bool { return true }
	return p
}

// with makes a change to the holder. The node must be running.
func (p *permits) with(change func(now time.Duration)) {
	now := p.clock()
	change(now)
	if next := p.holder.Advance(now); next < p.holderArmed {
		p.holderArmed = next
		p.after(next-now, func() {
			if p.holderArmed == next {
				p.with(func(time.Duration) { p.holderArmed = permit.Never })
			}
		})
	}
	later := p.later
	p.later = nil
	for _, action := range later {
		action()
	}
}

// Touch implements permit.Surroundings.
func (p *permits) Touch(cell group.ID, touch *wire.Touch, within time.Duration, routine bool) {
	op := &stream.Operation{Body: &wire.Operation{Kind: &wire.Operation_Touch{Touch: touch}}, Cell: cell, Deadline: instant(p.clock() + within), Unhurried: routine}
	op.Done = func(_ group.ID, result *wire.Result, _ error) {
		p.with(func(now time.Duration) { p.holder.Touched(now, cell, touch.Number, result.GetTouched()) })
	}
	p.later = append(p.later, func() { p.router.with(func() { p.router.core.Submit(op) }) })
}

// Confirm implements permit.Surroundings.
func (p *permits) Confirm(session uint64, confirmations []*wire.Confirmation) {
	p.later = append(p.later, func() {
		for _, confirmation := range confirmations {
			if c := p.w.controller(session); c != nil {
				c.run(func() { c.confirm(confirmation) })
			}
		}
	})
}

func (p *permits) receive(from string, datagram *wire.RenewalMessage) {
	message := datagram.Sponsor
	if message == nil {
		p.holder.Bar(datagram.Barriers)
		return
	}
	if message.Answer {
		p.with(func(now time.Duration) { p.holder.Receive(now, from, message) })
		p.sponsor.Hear(p.clock(), from)
	} else {
		p.sponsor.Receive(p.clock(), from, message)
	}
	p.armSponsor()
}

// armSponsor says nothing of unread input. A simulated node has some only after a pause, which the sponsor sees for itself.
func (p *permits) armSponsor() {
	if next := p.sponsor.DueAt(); next < p.sponsorArmed {
		p.sponsorArmed = next
		p.after(next-p.clock(), func() {
			if p.sponsorArmed == next {
				p.sponsorArmed = permit.Never
				p.sponsor.Advance(p.clock(), permit.Input{})
				p.armSponsor()
			}
		})
	}
}

// renew takes a renewal from a controller with those links.
func (p *permits) renew(c *controller, sequence uint64, links [cellCount]link) {
	said := permit.Blockage{Everywhere: c.stalled}
	if !p.w.clockless {
		said.SentAt = c.sent[sequence-1][0]
	}
	p.with(func(now time.Duration) {
		p.holder.Open(now, c.session, time.Duration(c.spec.TtlMs)*time.Millisecond, c.spec.Site)
		if sequence == 1 {
			p.holder.Reopen(c.session)
		}
		for cell, k := range links {
			if k.attached() || k.attaching > 0 {
				p.holder.Follow(c.session, cellID(cell), k.holds)
			} else {
				p.holder.Unfollow(c.session, cellID(cell))
			}
			if k.attached() {
				p.holder.Attached(c.session, cellID(cell), k.attachment)
			}
		}
		p.holder.Renew(now, c.session, sequence, said)
	})
}
