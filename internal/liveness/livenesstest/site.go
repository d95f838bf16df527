package livenesstest

import (
	"time"

	"example.com/kestrel/internal/group"
	"example.com/kestrel/internal/liveness"
	"example.com/kestrel/internal/wire"
)

// headerBytes is what IPv4, UDP and the transport add to a datagram, beside the sender's name.
const headerBytes = 20 + 8 + 19 + 16

// Counts is what a fleet has sent. Bytes include all headers.
type Counts struct {
	Datagrams, Bytes, WideAreaBytes int
	// Largest is the largest payload.
	Largest int
	// Busy is the real time spent in the cores and their codecs, and RelayBusy the relays' part.
	Busy, RelayBusy time.Duration
}

// Site is a node with one controller.
type Site struct {
	fleet             *Fleet
	name              string
	region            int
	session, sequence uint64
	follows           []group.ID
	// Cut drops all that the site sends and is sent.
	Cut bool

	node   *liveness.Node
	voters map[group.ID]*liveness.Voter
	armed  time.Duration
}

// Restart makes the node forget all but its controller.
func (s *Site) Restart() {
	f := s.fleet
	relays := []string{f.Site(s.region, f.Sites-1).name, f.Site(s.region, f.Sites-2).name}
	if f.Direct {
		relays = []string{s.name}
	}
	s.node, s.voters, s.armed = liveness.NewNode(s, f, func() []string { return relays }), map[group.ID]*liveness.Voter{}, liveness.Never
	s.node.Open(s.session)
	for _, cell := range s.follows {
		s.node.Follow(s.session, cell, false)
	}
}

func (s *Site) renew() {
	s.sequence++
	s.step(func() { s.node.Renew(s.session, s.sequence) })
}

func (s *Site) step(do func()) {
	f, began := s.fleet, time.Now()
	do()
	if next := s.node.Advance(f.Now); next < s.armed {
		s.armed = next
		f.after(next-f.Now+f.upTo(time.Millisecond), func() { s.step(func() { s.armed = liveness.Never }) })
	}
	took := time.Since(began)
	if f.Busy += took; s == f.Site(s.region, f.Sites-1) || s == f.Site(s.region, f.Sites-2) {
		f.RelayBusy += took
	}
}

// ToVoter implements liveness.Network.
func (s *Site) ToVoter(site string, envelope *wire.Envelope) {
	s.send(site, envelope, func(to *Site, payload []byte) {
		envelope := &wire.Envelope{}
		must(envelope.UnmarshalVTUnsafe(payload))
		id := group.ID(envelope.Group)
		if to.voters[id] == nil {
			to.voters[id] = liveness.NewVoter(s.fleet.cells[id], 0, 0, s.fleet.Now)
		}
		to.voters[id].SetTime(s.fleet.Now, true)
		ack := &wire.DigestAck{Cell: envelope.Group, View: s.fleet.Age, Quorum: quorum, Applied: s.fleet.cells[id].position, Relayed: true}
		to.voters[id].Hear(envelope.Digest, true, ack, func(part *wire.DigestAck) { to.ToNode(s.name, &wire.RenewalMessage{Ack: part}) })
		if s.fleet.Heard != nil {
			s.fleet.Heard(to, id, to.voters[id])
		}
	})
}

// ToNode implements liveness.Network.
func (s *Site) ToNode(site string, message *wire.RenewalMessage) {
	s.send(site, message, func(to *Site, payload []byte) {
		message := &wire.RenewalMessage{}
		must(message.UnmarshalVT(payload))
		for _, confirmation := range to.node.Receive(s.fleet.Now, s.name, message) {
			if s.fleet.Confirmed != nil {
				s.fleet.Confirmed(confirmation)
			}
		}
	})
}

func (s *Site) send(site string, message interface{ MarshalVT() ([]byte, error) }, deliver func(*Site, []byte)) {
	f, to := s.fleet, s.fleet.byName[site]
	payload := wire.Encode(message)
	size, far := headerBytes+len(s.name)+len(payload), to.region != s.region
	if to != s {
		f.Datagrams, f.Bytes, f.Largest = f.Datagrams+1, f.Bytes+size, max(f.Largest, len(payload))
	}
	delay := 100 * time.Microsecond
	if far {
		f.WideAreaBytes, delay = f.WideAreaBytes+size, 45*time.Millisecond
	}
	if s.Cut || to.Cut || far && f.random.Float64() < f.Loss {
		return
	}
	for again := true; again; again = far && f.random.Float64() < f.Duplication {
		if f.random.Float64() < f.Late {
			delay += f.upTo(5 * time.Second)
		}
		f.after(delay, func() { to.step(func() { deliver(to, payload) }) })
	}
}

func must(err error) {
	if err != nil {
		panic(err)
	}
}
