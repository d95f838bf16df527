package sim

import (
	"encoding/binary"
	"time"

	"example.com/kestrel/internal/core/replica"
	"example.com/kestrel/internal/net/transport"
)

const (
	localRoundTrip = 2 * time.Millisecond
	// A stream that cannot get through tries again this often.
	retransmitAfter = 250 * time.Millisecond
)

// network carries encoded messages between sites.
type network struct {
	w          *world
	roundTrips [][]time.Duration
	// cuts counts the faults that block each direction of each link.
	cuts    [][]int
	streams map[streamKey]*connection
	// storms counts the faults that make every link lose many datagrams.
	storms int
	// ghostAt is when a straggler last arrived from a site that could no longer have sent it.
	ghostAt time.Duration
}

type packet struct {
	from, to *site
	kind     transport.Kind
	payload  []byte
	due      time.Duration
}

type streamKey struct {
	from, to int
	path     replica.Path
}

// connection delivers in order until it breaks.
type connection struct {
	queue   []packet
	pumping bool
}

func (w *world) newNetwork() network {
	n := network{w: w, streams: map[streamKey]*connection{}}
	for region := range w.regions {
		n.roundTrips = append(n.roundTrips, make([]time.Duration, w.regions))
		for other := range region {
			roundTrip := w.between(80*time.Millisecond, 250*time.Millisecond)
			if w.near {
				roundTrip = w.between(10*time.Millisecond, 50*time.Millisecond)
			}
			n.roundTrips[region][other], n.roundTrips[other][region] = roundTrip, roundTrip
		}
	}
	for range w.regions * w.sitesPerRegion {
		n.cuts = append(n.cuts, make([]int, w.regions*w.sitesPerRegion))
	}
	return n
}

// RegionOf implements replica.Geography. A site's name is its region's letter and a digit.
func (n *network) RegionOf(site string) string {
	if n.w.byName[site] == nil {
		return "A"
	}
	return site[:1]
}

// RoundTrip implements replica.Geography.
func (n *network) RoundTrip(from, to string) time.Duration {
	return n.roundTrips[from[0]-'A'][to[0]-'A']
}

func (n *network) blocked(from, to *site) bool { return n.cuts[from.number][to.number] > 0 }

func (n *network) linked(a, b *site) bool { return !n.blocked(a, b) && !n.blocked(b, a) }

func (n *network) delay(from, to *site) time.Duration {
	if from == to {
		return 0
	}
	return max(localRoundTrip, n.roundTrips[from.region][to.region])/2 + n.w.between(0, n.w.jitter) + from.linkDelay + to.linkDelay
}

func (n *network) lost(p packet) bool {
	if loss := max(p.from.outwardLoss, p.to.inwardLoss); loss > 0 && p.from.region != p.to.region {
		return n.w.chance(loss)
	}
	return p.from != p.to && (n.w.chance(n.w.loss) || n.storms > 0 && n.w.chance(0.4))
}

func (n *network) send(from *site, to string, path replica.Path, kind transport.Kind, payload []byte) {
	w := n.w
	p := packet{from: from, to: w.byName[to], kind: kind, payload: payload}
	if p.to == nil {
		return
	}
	w.counts.Messages++
	from.charge(sendCost + byteCost*time.Duration(len(payload)))
	var header [10]byte
	binary.LittleEndian.PutUint64(header[:], uint64(w.now))
	header[8], header[9] = byte(from.number), byte(p.to.number)
	_, _ = w.digest.Write(header[:])
	_, _ = w.digest.Write(payload)
	if path != replica.PathDatagram {
		n.enqueue(streamKey{from.number, p.to.number, path}, p)
		return
	}
	if len(payload) > transport.MaxDatagram {
		w.fail(fitsDatagram, "%s sent %d bytes", from.name, len(payload))
	}
	if n.blocked(from, p.to) || n.lost(p) {
		return
	}
	for again := true; again; again = w.chance(w.duplication) {
		delay := n.delay(from, p.to)
		straggles := w.chance(w.stragglers)
		if straggles {
			delay += w.between(0, 5*time.Second)
		}
		w.after(delay, func() {
			if straggles && kind == transport.KindGroup && (!n.linked(from, p.to) || !from.running()) {
				n.ghostAt = w.now
			}
			p.to.deliver(p)
		})
	}
}

func (n *network) enqueue(key streamKey, p packet) {
	s := n.streams[key]
	if s == nil {
		s = &connection{}
		n.streams[key] = s
	}
	p.due = n.w.now + n.delay(p.from, p.to)
	if n.lost(p) {
		p.due += 2 * n.delay(p.from, p.to)
	}
	if s.queue = append(s.queue, p); !s.pumping {
		n.pump(s)
	}
}

func (n *network) pump(s *connection) {
	w := n.w
	s.pumping = true
	wait := time.Duration(0)
	for len(s.queue) > 0 && wait == 0 {
		switch p := s.queue[0]; {
		case p.due > w.now:
			wait = p.due - w.now
		case p.from != p.to && max(p.from.cloggedUntil, p.to.cloggedUntil) > w.now,
			p.from != p.to && p.to.widest > 0 && len(p.payload) > p.to.widest:
			wait = retransmitAfter
		case n.blocked(p.from, p.to) || n.blocked(p.to, p.from) && w.chance(0.7):
			if wait = retransmitAfter; w.chance(0.08) {
				s.queue = nil
			}
		default:
			s.queue = s.queue[1:]
			w.after(0, func() { p.to.deliver(p) })
		}
	}
	if s.pumping = wait > 0; s.pumping {
		w.after(wait, func() { n.pump(s) })
	}
}

// breakStreams resets a site's connections. What they held is lost, or in part arrives after
// what is sent on the next connection.
func (n *network) breakStreams(at *site) {
	w := n.w
	for _, other := range w.sites {
		for path := replica.PathLog; path <= replica.PathBulk; path++ {
			for _, key := range []streamKey{{at.number, other.number, path}, {other.number, at.number, path}} {
				s := n.streams[key]
				if s == nil || other == at {
					continue
				}
				late := s.queue[:w.random.IntN(len(s.queue)+1)]
				// The reader does not always learn of the break.
				if s.queue = nil; path == replica.PathRequest && w.chance(0.5) {
					w.after(0, func() { w.sites[key.to].deliver(packet{from: w.sites[key.from], kind: transport.KindBreak}) })
				}
				w.after(w.between(100*time.Millisecond, 3*time.Second), func() {
					for _, p := range late {
						if !n.blocked(p.from, p.to) {
							p.to.deliver(p)
						}
					}
				})
			}
		}
	}
}

// cut blocks what some sites send to others, and returns the repair.
func (n *network) cut(from, to []*site) (repair func()) {
	change := func(delta int) {
		for _, a := range from {
			for _, b := range to {
				if a != b {
					n.cuts[a.number][b.number] += delta
				}
			}
		}
	}
	change(1)
	return func() { change(-1) }
}

// split blocks both directions.
func (n *network) split(a, b []*site) (repair func()) {
	there, back := n.cut(a, b), n.cut(b, a)
	return func() { there(); back() }
}

func (n *network) heal() {
	n.storms = 0
	for _, row := range n.cuts {
		clear(row)
	}
}
