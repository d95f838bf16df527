package host

import (
	"time"

	"example.com/kestrel/internal/process/threads"
	"example.com/kestrel/internal/shared/clock"
	"example.com/kestrel/internal/wire"
)

// asksOriginsEvery is how often a node asks after the machines of other sites' controllers.
const asksOriginsEvery = 2 * time.Second

// compare keeps up with how the node fares beside its neighbours. It runs as sessions renew, so a node with none asks nothing.
func (p *holder) compare(now time.Duration) {
	reading := threads.Strain()
	p.neighbours.Note(now, reading, p.core.Late(now))
	if p.neighbours.Asks(now) {
		for _, site := range p.host.Topology().StandIns(p.host.Site) {
			p.ToNode(site.Name, &wire.RenewalMessage{Load: wire.RenewalMessage_ASKED})
		}
	}
	if now >= p.asksOriginsAt {
		p.asksOriginsAt = now + asksOriginsEvery
		for _, site := range p.core.Origins() {
			if site != p.host.Site {
				p.ToNode(site, &wire.RenewalMessage{Load: wire.RenewalMessage_ASKED_FOR_CONTROLLERS})
			}
		}
	}
	if p.neighbours.Shared(now) {
		p.core.ShareLateness(now)
	}
	if reading.Pressed(p.core.Waited(now)) {
		p.core.ExpectWaits(now, reading.Longest, reading.Expected())
	}
}

// hearLoad takes a neighbour's question or answer.
func (p *holder) hearLoad(now time.Duration, from string, message *wire.RenewalMessage) {
	switch message.Load {
	case wire.RenewalMessage_ASKED:
		p.neighbours.Note(now, threads.Strain(), p.core.Late(now))
		answer := wire.RenewalMessage_SPARE
		if p.neighbours.Short(now) {
			answer = wire.RenewalMessage_SHORT
		}
		p.ToNode(from, &wire.RenewalMessage{Load: answer})
	case wire.RenewalMessage_ASKED_FOR_CONTROLLERS:
		if reading := threads.Strain(); reading.Full {
			wait := max(reading.Longest, reading.Expected())
			p.ToNode(from, &wire.RenewalMessage{Load: wire.RenewalMessage_FULL, WaitMs: uint32(wait.Milliseconds())})
		}
	case wire.RenewalMessage_FULL:
		p.core.ExpectWaitsAt(now, from, time.Duration(message.WaitMs)*time.Millisecond)
	default:
		p.neighbours.Hear(now, from, message.Load == wire.RenewalMessage_SHORT)
	}
}

func (p *holder) shared() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.neighbours.Shared(clock.Now().Sub(p.born))
}
