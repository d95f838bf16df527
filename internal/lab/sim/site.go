package sim

import (
	"fmt"
	"slices"
	"time"

	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/core/replica"
	"example.com/kestrel/internal/core/replica/lineage"
	"example.com/kestrel/internal/core/strain"
	"example.com/kestrel/internal/core/stream"
	"example.com/kestrel/internal/net/transport"
	"example.com/kestrel/internal/wire"
)

// site is a machine and the node on it. It does for the cores what package host does.
type site struct {
	process
	name           string
	number, region int

	// These outlive the process.
	siteDisk
	marks  [cellCount]mark
	founds [cellCount][]string
	roster roster
	// drained says that every node's maps have the site out of service.
	drained bool
	// A stalled disk finishes no write. A clogged site's streams stand still, while its datagrams pass.
	stalledUntil, cloggedUntil time.Duration
	// bulkRate, if set, is how many bytes of snapshots reach the site in a second. Its link is busy until bulkUntil.
	bulkRate  int
	bulkUntil time.Duration
	// linkDelay is what the site's link adds to every message, each way.
	linkDelay time.Duration
	// So much of what it sends to other regions is lost, and of what they send to it.
	outwardLoss, inwardLoss float64
	// lateness is the least that the node finds its timers to have.
	lateness time.Duration
	// seemsStarved has it find that it is short of processor time, whatever it gets.
	seemsStarved bool
	// syncDelay makes each of its syncs so much longer.
	syncDelay time.Duration
	// pagesBackUp has its connections for requests seem full.
	pagesBackUp bool
	// sponsorless loses all that it sends to sponsors, and as one.
	sponsorless bool
	// savesStall holds up the writes of the state alone.
	savesStall bool
	// widest, if set, is the most bytes that reach the site in one message of a stream. A larger one stands still.
	widest int
	backup siteDisk
	left   *machine
	// resumed holds the lineages that the machine which the site went back to had proof of.
	resumed [cellCount]uint64
	// date, if set, is what the machine takes the Unix time in milliseconds to have been when the run of the simulator began.
	date   int64
	damage [cellCount]damage

	members [cellCount]*member
	permits *permits
	router  *router
	gauge   strain.Gauge
	// crowding stands for other work on the machine, which costs the node no time.
	crowding int
	exposed  lineage.Exposures
	// warmed is the most padding that the site has asked for.
	warmed int
	// replies holds what to do with the answer to each request that has gone round the router.
	replies map[uint64]func(*wire.Reply)
}

func (s *site) String() string { return s.name }

// roster implements group.Roster.
type roster [cellCount]struct {
	voters []string
	index  uint64
}

func (r *roster) Voters(id group.ID) ([]string, uint64) {
	known := r[cellOf(uint64(id))]
	return known.voters, known.index
}

func (r *roster) Learn(id group.ID, voters []string, index uint64) {
	if known := &r[cellOf(uint64(id))]; len(voters) > 0 && (known.voters == nil || index > known.index) {
		known.voters, known.index = slices.Clone(voters), index
	}
}

func (w *world) addSite(region int) {
	s := &site{process: w.newProcess(), number: len(w.sites), region: region}
	s.name, s.up = fmt.Sprintf("%c%d", 'A'+region, s.number%w.sitesPerRegion+1), false
	w.sites, w.byName[s.name] = append(w.sites, s), s
}

func (w *world) region(region int) []*site {
	return w.sites[region*w.sitesPerRegion : (region+1)*w.sitesPerRegion]
}

func (w *world) except(some ...*site) []*site {
	return slices.DeleteFunc(slices.Clone(w.sites), func(s *site) bool { return slices.Contains(some, s) })
}

func (s *site) start() {
	if s.up {
		return
	}
	s.w.tell("%s starts", s)
	// A node's clock starts at zero with its process.
	s.up, s.replies = true, map[uint64]func(*wire.Reply){}
	s.offset -= s.clock()
	s.router, s.gauge = s.newRouter(), strain.Gauge{}
	s.sampleStrain()
	s.exposed = lineage.Exposures{}
	s.permits = s.newPermits()
	for cell := range cellCount {
		if s.images[cell] != nil || s.founds[cell] != nil {
			s.startMember(cell)
		}
	}
}

// crash kills the process. The machine keeps its marks.
func (s *site) crash() {
	s.w.tell("%s crashes", s)
	s.kill()
	for cell, m := range s.members {
		if m != nil {
			m.stopped, s.members[cell] = true, nil
			m.disk.crash()
		}
	}
}

func (s *site) reboot() {
	s.crash()
	s.w.tell("%s loses its marks", s)
	s.marks = [cellCount]mark{}
}

func (s *site) deliver(p packet) {
	s.run(func() {
		s.charge(byteCost * time.Duration(len(p.payload)))
		switch p.kind {
		case transport.KindGroup:
			s.toMember(p)
		case transport.KindReply:
			reply := decode[wire.Reply](p.payload)
			s.roster.Learn(group.ID(reply.Group), reply.Voters, reply.MembersIndex)
			if answered := s.replies[reply.Id]; answered != nil {
				delete(s.replies, reply.Id)
				answered(reply)
			} else {
				s.router.with(func() { s.router.core.Receive(p.from.name, reply) })
			}
		case transport.KindProxy:
			s.router.with(func() { s.router.core.Proxy(p.from.name, p.payload) })
		case transport.KindBreak:
			s.router.with(func() { s.router.core.Broke(p.from.name) })
		default:
			s.permits.receive(p.from.name, decode[wire.RenewalMessage](p.payload))
		}
	})
}

func (s *site) toMember(p packet) {
	envelope := &wire.Envelope{}
	must(envelope.UnmarshalVTUnsafe(p.payload))
	if envelope.Barrier != nil {
		s.permits.sponsor.Bar(s.clock(), envelope.Barrier)
		return
	}
	s.w.tamper(envelope)
	cell := cellOf(envelope.Group)
	s.w.model.noteRequest(envelope.Request)
	if s.members[cell] == nil && envelope.GetHeartbeat().GetNamesYou() {
		s.startMember(cell)
	}
	if m := s.members[cell]; m != nil {
		m.receive(p.from.name, envelope)
	} else if envelope.Request != nil {
		s.Reply(p.from.name, replica.PathRequest, stream.Refusal(envelope, wire.Reply_NO_REPLICA))
	}
}

// Send implements replica.Network.
func (s *site) Send(to string, path replica.Path, envelope *wire.Envelope) {
	s.w.ledgers[cellOf(envelope.Group)].noteSent(s.name, to, envelope)
	s.w.tellMessage(s, to, envelope)
	if far := s.w.byName[to]; far != nil && far.bulkRate > 0 && path == replica.PathBulk {
		encoded := wire.Encode(envelope)
		far.bulkUntil = max(far.bulkUntil, s.w.now) + time.Duration(len(encoded))*time.Second/time.Duration(far.bulkRate)
		s.w.after(far.bulkUntil-s.w.now, func() { s.w.network.send(s, to, path, transport.KindGroup, encoded) })
		return
	}
	s.w.network.send(s, to, path, transport.KindGroup, wire.Encode(envelope))
}

// Reply implements replica.Network.
func (s *site) Reply(to string, path replica.Path, reply *wire.Reply) {
	if s.w.model.checkReply(s, reply); s.w.bug == ignoresEmbargo {
		reply.HoldUs = 0
	}
	s.w.network.send(s, to, path, transport.KindReply, wire.Encode(reply))
}

// Warm implements replica.Network. Simulated links have no congestion window.
func (s *site) Warm(_ string, bytes int) { s.warmed = max(s.warmed, bytes) }

// Backlog implements replica.Network. Simulated links have no queues, so in some runs they only seem full, for 30 ms in 100.
func (s *site) Backlog(_ string, path replica.Path) int {
	if s.pagesBackUp && path == replica.PathRequest {
		return 1 << 30
	}
	if s.w.backsUp && s.w.now%(100*time.Millisecond) < 30*time.Millisecond {
		return 1 << 30
	}
	return 0
}

// ToVoter implements permit.Network.
func (s *site) ToVoter(to string, envelope *wire.Envelope) {
	s.Send(to, replica.PathDatagram, envelope)
}

// ToNode implements permit.Network.
func (s *site) ToNode(to string, message *wire.RenewalMessage) {
	if s.sponsorless {
		return
	}
	s.w.tellMessage(s, to, message)
	s.w.network.send(s, to, replica.PathDatagram, transport.KindRenewal, wire.Encode(message))
}
