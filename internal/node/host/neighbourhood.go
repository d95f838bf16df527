package host

import (
	"time"

	"example.com/kestrel/internal/process/threads"
	"example.com/kestrel/internal/shared/clock"
	"example.com/kestrel/internal/wire"
)

// compare keeps up with how the node fares beside its neighbours. It runs as sessions renew, so a node with none asks nothing.
func (p *holder) compare(now time.Duration) {
	reading := threads.Strain()
	p.neighbours.Note(now, reading, p.core.Late(now))
	if p.neighbours.Asks(now) {
		for _, site := range p.host.Topology().StandIns(p.host.Site) {
			p.ToNode(site.Name, &wire.RenewalMessage{Load: wire.RenewalMessage_ASKED})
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
func (p *holder) hearLoad(now time.Duration, from string, load wire.RenewalMessage_Load) {
	if load != wire.RenewalMessage_ASKED {
		p.neighbours.Hear(now, from, load == wire.RenewalMessage_SHORT)
		return
	}
	p.neighbours.Note(now, threads.Strain(), p.core.Late(now))
	answer := wire.RenewalMessage_SPARE
	if p.neighbours.Short(now) {
		answer = wire.RenewalMessage_SHORT
	}
	p.ToNode(from, &wire.RenewalMessage{Load: answer})
}

func (p *holder) shared() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.neighbours.Shared(clock.Now().Sub(p.born))
}
