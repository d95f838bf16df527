// Package renewalsim runs the renewers, relays and voters, or the holders and sponsors, of a whole fleet on one thread and a
// virtual clock, and counts what they send.
package renewalsim

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"example.com/kestrel/experiments/relays"
	"example.com/kestrel/experiments/relays/roles"
	"example.com/kestrel/experiments/relays/wire"
	"example.com/kestrel/internal/config/topology"
	"example.com/kestrel/internal/config/topology/topologytest"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/core/lease"
	"example.com/kestrel/internal/core/permit"
	"example.com/kestrel/internal/lab/agenda"
	"example.com/kestrel/internal/shared/limits"
)

const (
	quorum = 3
)

// Shape describes a fleet.
type Shape struct {
	Seed uint64
	// Sites and Cells count those of one region.
	Sites, Cells int
	// If they are zero, there are three regions, one controller at each site, and five cells that a tidy one stands by with.
	Regions, Controllers, Standbys int
	// Permits runs package permit in place of the relays.
	Permits bool
	// Near attaches every controller to every cell of its own region and the next two.
	Near bool
	// Scattered attaches every controller to every cell.
	Scattered bool
	// Direct has each site send to the voters itself.
	Direct bool
	// Sharded has collectors talk to the voters themselves.
	Sharded bool
	// Holds has controllers hold leases in all their cells, and so renew directly when a confirmation is late.
	Holds bool
	// OffBeat has controllers ignore their nodes' beat, as those of 0.3.0 do.
	OffBeat bool
	// Pushes is how many grants each cell pushes in a second.
	Pushes int
	// Loss and Duplication are shares of the datagrams between regions, Late a share of all.
	Loss, Duplication, Late float64
	// RoundTrip is that between regions, or zero for 90 ms. Up to Jitter is added to it.
	RoundTrip, Jitter time.Duration
	// NearLoss is a share of the datagrams within a region.
	NearLoss float64
	// Age is added to every sequence number, log index and stream position.
	Age uint64
}

// Fleet is a running fleet.
type Fleet struct {
	Shape
	Now time.Duration
	// Split drops all datagrams between regions.
	Split bool
	// Severed, if set, says which datagrams are dropped besides.
	Severed func(from, to *Site) bool
	// Renewed, if set, is told each renewal that a controller makes.
	Renewed func(session, sequence uint64)
	// Confirmed, if set, is told each confirmation that a site passes on to its controller.
	Confirmed func(*wire.Confirmation)
	// Heard, if set, is called when a voter has taken a digest.
	Heard func(*Site, group.ID, *relays.Voter)
	Counts

	random  *rand.Rand
	events  agenda.Agenda[func()]
	sites   []*Site
	layouts []*roles.Layout
	// seats has each region's sites that carry no renewals.
	seats     [][]*Site
	geography *permit.Layout
	byName    map[string]*Site
	cells     map[group.ID]*Cell
	order     []*Cell
}

// Cell is the applied state that a cell's voters share.
type Cell struct {
	id       group.ID
	voters   []string
	order    []*lease.Session
	byID     map[lease.SessionID]*lease.Session
	position uint64
	register *permit.Register
}

// Sessions visits the cell's sessions.
func (c *Cell) Sessions(visit func(lease.Session) bool) {
	for _, session := range c.order {
		if !visit(*session) {
			return
		}
	}
}

// New starts a fleet.
func New(shape Shape) *Fleet {
	f := &Fleet{Shape: shape, random: rand.New(rand.NewPCG(shape.Seed, 0)), byName: map[string]*Site{}, cells: map[group.ID]*Cell{}}
	f.Regions = cmp.Or(f.Regions, 3)
	f.Controllers = cmp.Or(f.Controllers, 1)
	f.Standbys = cmp.Or(f.Standbys, 5)
	regions := f.Regions
	f.seats = make([][]*Site, regions)
	layout := topologytest.Reference(regions, shape.Sites)
	f.geography = &permit.Layout{Roster: f, Topology: func() *topology.Topology { return layout }}
	layout.Settings.SitesPerCell = max(1, shape.Sites/shape.Cells)
	for i, region := range layout.Regions {
		f.layouts = append(f.layouts, roles.Of(layout, region.Name))
		busy := f.layouts[i].Busy()
		for _, name := range region.SiteNames() {
			s := &Site{Name: name, fleet: f, region: i}
			for range f.Controllers {
				s.controllers = append(s.controllers, &controller{session: f.random.Uint64(), sequence: f.Age + f.random.Uint64N(1000)})
			}
			s.Session = s.controllers[0].session
			if f.sites, f.byName[name] = append(f.sites, s), s; !slices.Contains(busy, name) {
				f.seats[i] = append(f.seats[i], s)
			}
		}
	}
	for i := range regions * shape.Cells {
		f.addCell(i/shape.Cells, i%shape.Cells)
	}
	for i, s := range f.sites {
		for j, cell := range f.order {
			region, distance := j/shape.Cells, (j+shape.Cells-i%shape.Cells)%shape.Cells
			away := (region + regions - s.region) % regions
			if away == 0 && distance == 0 {
				s.home = cell.id
			}
			if shape.Scattered || shape.Near && away < 3 || s.home == cell.id || away == 1 && distance < f.Standbys {
				f.attach(s, cell)
			}
		}
		s.Restart()
		for _, c := range s.controllers {
			f.after(f.upTo(limits.RenewalPeriod), func() { s.renew(c) })
		}
	}
	if f.Permits {
		for _, cell := range f.order {
			cell.register = permit.NewRegister(0)
			cell.register.Copy(cell.Sessions)
		}
	}
	return f
}

// addCell spreads a cell's voters 2-2-1, each on a site of its own while there are enough.
func (f *Fleet) addCell(region, serial int) {
	cell := &Cell{id: group.Cell(region+1, serial+1), position: f.Age, byID: map[lease.SessionID]*lease.Session{}}
	for seat := range 5 {
		seats := f.seats[(region+seat/2)%f.Regions]
		cell.voters = append(cell.voters, seats[(5*serial+seat)%len(seats)].Name)
	}
	f.cells[cell.id], f.order = cell, append(f.order, cell)
	if f.Pushes > 0 {
		f.every(time.Second/time.Duration(f.Pushes), func() {
			cell.position++
			session := cell.order[f.random.IntN(len(cell.order))]
			if session.Newest = cell.position; cell.position%4 == 0 {
				session.Barrier = cell.position
			}
		})
	}
}

func (f *Fleet) attach(s *Site, cell *Cell) {
	for _, c := range s.controllers {
		cell.position++
		session := &lease.Session{
			ID: lease.SessionID(c.session), TTL: limits.DefaultTTL, Attachment: cell.position, Round: cell.position, Newest: cell.position,
		}
		cell.order = append(cell.order, session)
		cell.byID[session.ID] = session
	}
	s.follows = append(s.follows, cell.id)
}

// Layout returns a region's roles.
func (f *Fleet) Layout(region int) *roles.Layout { return f.layouts[region] }

// Named returns a site.
func (f *Fleet) Named(name string) *Site { return f.byName[name] }

// All returns every site.
func (f *Fleet) All() []*Site { return f.sites }

// Site returns a site.
func (f *Fleet) Site(region, index int) *Site { return f.sites[region*f.Sites+index] }

// Cell returns a cell's state.
func (f *Fleet) Cell(id group.ID) *Cell { return f.cells[id] }

// Attachments counts the pairs of a session and a cell.
func (f *Fleet) Attachments() (count int) {
	for _, s := range f.sites {
		count += len(s.follows) * len(s.controllers)
	}
	return count
}

// Voters implements group.Roster.
func (f *Fleet) Voters(id group.ID) ([]string, uint64) { return f.cells[id].voters, f.Age }

// Learn implements group.Roster.
func (f *Fleet) Learn(group.ID, []string, uint64) {}

// Run moves the clock on, and counts afresh.
func (f *Fleet) Run(period time.Duration) {
	f.Counts = Counts{}
	for _, s := range f.sites {
		s.Load = Load{}
	}
	end := f.Now + period
	for f.events.Due(end) {
		at, do := f.events.Next()
		f.Now = at
		do()
	}
	f.Now = end
}

func (f *Fleet) after(delay time.Duration, do func()) { f.events.Add(f.Now+delay, do) }

func (f *Fleet) upTo(most time.Duration) time.Duration {
	return time.Duration(f.random.Int64N(int64(most)))
}

// every runs do like a ticker on a busy machine: at a random phase, and up to 10 ms late.
func (f *Fleet) every(period time.Duration, do func()) {
	var tick func()
	tick = func() {
		f.after(f.upTo(10*time.Millisecond), do)
		f.after(period, tick)
	}
	f.after(f.upTo(period), tick)
}
