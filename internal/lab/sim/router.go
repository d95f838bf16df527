package sim

import (
	"math/rand/v2"
	"slices"
	"time"

	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/core/replica"
	"example.com/kestrel/internal/core/stream"
	"example.com/kestrel/internal/net/transport"
	"example.com/kestrel/internal/wire"
)

// router runs a node's stream.Caller, as package route does. It dies with the node's process.
type router struct {
	*roster
	site  *site
	core  *stream.Caller
	homes map[string]homePlace
	armed time.Time
	// dialled holds, for each site, the run of its node to which this one has a connection.
	dialled map[string]*router
}

type homePlace struct {
	cell  group.ID
	epoch uint64
}

// instant is a reading of a process's clock in the form that the stream takes.
func instant(clock time.Duration) time.Time { return time.Unix(1<<30, 0).Add(clock) }

func (s *site) newRouter() *router {
	r := &router{roster: &s.roster, site: s, homes: map[string]homePlace{}, dialled: map[string]*router{}}
	for i, home := range homes {
		r.homes[home] = homePlace{cell: cellID(i % cellCount)}
	}
	r.core = stream.New(stream.Config{Site: s.name, Network: r, Map: r, Surroundings: r, Random: rand.New(rand.NewPCG(uint64(s.w.now), uint64(s.number)))})
	return r
}

// with makes a change to the core once the node runs, unless it has died.
func (r *router) with(change func()) {
	s := r.site
	if s.router != r {
		return
	}
	s.run(func() {
		now := instant(s.clock())
		r.core.SetTime(now)
		change()
		callbacks, due := r.core.Finish()
		if !due.IsZero() && !due.Equal(r.armed) {
			r.armed = due
			s.after(due.Sub(now), func() {
				if r.armed.Equal(due) {
					r.with(func() {
						s.gauge.Woke(due.Sub(instant(0)), s.clock())
						r.core.SetStrain(s.strain(s.clock()))
						r.armed = time.Time{}
					})
				}
			})
		}
		callbacks.Run()
	})
}

func pathOf(bulk bool) replica.Path {
	if bulk {
		return replica.PathBulk
	}
	return replica.PathRequest
}

// ToReplica implements stream.Network.
func (r *router) ToReplica(to string, bulk bool, envelope []byte) bool {
	r.dial(to)
	w, decoded := r.site.w, decode[wire.Envelope](envelope)
	// A full queue or inbox may drop a copy without a word.
	if decoded.FrameCopy == nil || w.quiet || !w.chance(0.2) {
		r.site.Send(to, pathOf(bulk), decoded)
	}
	return true
}

// Buffer implements stream.Network.
func (*router) Buffer(length int) *[]byte { return new(make([]byte, length)) }

// FrameToReplica implements stream.Network.
func (r *router) FrameToReplica(to string, envelope *[]byte) bool {
	return r.ToReplica(to, false, *envelope)
}

// ToProxy implements stream.Network.
func (r *router) ToProxy(to string, bulk bool, proxied []byte) bool {
	r.dial(to)
	r.site.w.network.send(r.site, to, pathOf(bulk), transport.KindProxy, proxied)
	return true
}

// Home implements stream.Map.
func (r *router) Home(home string) (group.ID, bool) {
	place, known := r.homes[home]
	return place.cell, known
}

// SetHome implements stream.Map.
func (r *router) SetHome(home string, cell group.ID, epoch uint64) {
	if epoch >= r.homes[home].epoch {
		r.homes[home] = homePlace{cell, epoch}
	}
}

// Members implements stream.Map.
func (r *router) Members(id group.ID) stream.Members {
	voters, index := r.Voters(id)
	return stream.Members{Voters: voters, Index: index}
}

// Suggest implements stream.Map. Every site knows some voters of each cell from the start.
func (r *router) Suggest(group.ID, []string) {}

// RoundTrip implements stream.Surroundings.
func (r *router) RegionOf(site string) string { return r.site.w.network.RegionOf(site) }

func (r *router) RoundTrip(to string) time.Duration {
	n := &r.site.w.network
	return n.RoundTrip(n.RegionOf(r.site.name), n.RegionOf(to))
}

// Neighbours implements stream.Surroundings.
func (r *router) Neighbours() (names []string) {
	for _, s := range slices.Backward(r.site.w.region(r.site.region)) {
		names = append(names, s.name)
	}
	return names
}

// Resolve implements stream.Surroundings. The directory is not simulated, and answers with the truth.
func (r *router) Resolve(home string, _ bool) {
	r.site.after(r.site.w.between(0, 300*time.Millisecond), func() {
		if cell, served := r.site.w.model.servedBy[home]; served {
			r.homes[home] = homePlace{cellID(cell), r.homes[home].epoch}
		}
		r.with(func() { r.core.Resolved(home, nil) })
	})
}

// Connected implements stream.Network. A connection is made by the first message, and ends with either process.
func (r *router) Connected(to string) bool {
	other := r.site.w.byName[to]
	return other == r.site || other != nil && other.up && r.dialled[to] == other.router
}

// Moved implements stream.Network. A simulated message arrives all at once.
func (*router) Moved(string) int64 { return 0 }

// Prepare implements stream.Network.
func (r *router) Prepare(_ group.ID, sites []string) {
	for _, site := range sites {
		r.dial(site)
	}
}

// Place implements stream.Surroundings.
func (r *router) Place() int { return r.site.number }

// Hub implements stream.Surroundings.
func (r *router) Hub(id group.ID) string {
	neighbours := r.Neighbours()
	return neighbours[cellOf(uint64(id))%len(neighbours)]
}

// Escort implements stream.Surroundings. The simulated regions are too small to have any.
func (*router) Escort() string { return "" }

func (r *router) dial(to string) {
	if other := r.site.w.byName[to]; other != nil && r.site.w.network.linked(r.site, other) {
		if !r.Connected(to) {
			r.site.charge(handshakeCost)
			other.charge(handshakeCost)
		}
		r.dialled[to] = other.router
	}
}
