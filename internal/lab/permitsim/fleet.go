// Package permitsim runs the holders, sponsors and registers of a whole fleet on one thread and a virtual clock, and counts
// what they send.
package permitsim

import (
	"math/rand/v2"
	"time"

	"example.com/kestrel/internal/config/topology"
	"example.com/kestrel/internal/config/topology/topologytest"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/core/lease"
	"example.com/kestrel/internal/core/permit"
	"example.com/kestrel/internal/lab/agenda"
	"example.com/kestrel/internal/shared/limits"
)

// Shape describes a fleet. Every controller holds leases in every cell of its own region and the next two.
type Shape struct {
	Seed    uint64
	Regions int
	// Sites and Cells count those of one region, and Controllers those of one site.
	Sites, Cells, Controllers int
}

// Fleet is a running fleet.
type Fleet struct {
	Shape
	Now time.Duration
	// Datagrams counts those of the last Run. Touches and their answers count too.
	Datagrams int

	random    *rand.Rand
	events    agenda.Agenda[func()]
	sites     []*Site
	geography *permit.Layout
	byName    map[string]*Site
	cells     map[group.ID]*cell
	order     []*cell
}

// cell is the applied state that a cell's voters share.
type cell struct {
	id       group.ID
	voters   []string
	order    []*lease.Session
	byID     map[lease.SessionID]*lease.Session
	position uint64
	register *permit.Register
}

func (c *cell) sessions(visit func(lease.Session) bool) {
	for _, session := range c.order {
		if !visit(*session) {
			return
		}
	}
}

// New starts a fleet.
func New(shape Shape) *Fleet {
	f := &Fleet{Shape: shape, random: rand.New(rand.NewPCG(shape.Seed, 0)), byName: map[string]*Site{}, cells: map[group.ID]*cell{}}
	layout := topologytest.Reference(f.Regions, f.Sites)
	f.geography = &permit.Layout{Roster: f, Topology: func() *topology.Topology { return layout }}
	layout.Settings.SitesPerCell = max(1, f.Sites/f.Cells)
	for i, region := range layout.Regions {
		for _, name := range region.SiteNames() {
			s := &Site{Name: name, fleet: f, region: i, armed: unarmed}
			for range f.Controllers {
				s.controllers = append(s.controllers, &controller{session: f.random.Uint64(), sequence: f.random.Uint64N(1000)})
			}
			f.sites, f.byName[name] = append(f.sites, s), s
		}
	}
	for i := range f.Regions * f.Cells {
		f.addCell(i/f.Cells, i%f.Cells)
	}
	for _, s := range f.sites {
		for i, cell := range f.order {
			if away := (i/f.Cells + f.Regions - s.region) % f.Regions; away < 3 {
				f.attach(s, cell)
			}
		}
		s.start()
	}
	for _, cell := range f.order {
		cell.register = permit.NewRegister(0)
		cell.register.Copy(cell.sessions)
	}
	return f
}

// addCell spreads a cell's voters 2-2-1, each on a site of its own while there are enough.
func (f *Fleet) addCell(region, serial int) {
	cell := &cell{id: group.Cell(region+1, serial+1), byID: map[lease.SessionID]*lease.Session{}}
	for seat := range 5 {
		cell.voters = append(cell.voters, f.Site((region+seat/2)%f.Regions, (5*serial+seat)%f.Sites).Name)
	}
	f.cells[cell.id], f.order = cell, append(f.order, cell)
}

func (f *Fleet) attach(s *Site, cell *cell) {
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

// All returns every site.
func (f *Fleet) All() []*Site { return f.sites }

// Site returns a site.
func (f *Fleet) Site(region, index int) *Site { return f.sites[region*f.Sites+index] }

// Attachments counts the pairs of a session and a cell.
func (f *Fleet) Attachments() (count int) {
	for _, s := range f.sites {
		count += len(s.follows) * len(s.controllers)
	}
	return count
}

// Ended counts the attachments that the cells would end for want of a permit.
func (f *Fleet) Ended() (count int) {
	for _, cell := range f.order {
		cell.register.SetTime(f.Now, true, true)
		verdicts, _ := cell.register.Judge(0)
		count += len(verdicts)
	}
	return count
}

// Voters implements group.Roster.
func (f *Fleet) Voters(id group.ID) ([]string, uint64) { return f.cells[id].voters, 0 }

// Learn implements group.Roster.
func (f *Fleet) Learn(group.ID, []string, uint64) {}

// Run moves the clock on, and counts afresh.
func (f *Fleet) Run(period time.Duration) {
	f.Datagrams = 0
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
