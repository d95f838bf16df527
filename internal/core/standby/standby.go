// Package standby decides with which cells the members of a pool stand by, and how each divides
// its capacity. It plans for one pool in one region, from what the cells report, and is pure.
//
// A pool may have two members or thousands. Each cell with records of the pool gets a few heirs
// however small the pool is, and each member gets only a few cells however large the fleet is. A
// region works hardest for the cells that it would lead if their own region were lost: each member
// takes one of that region's cells, so that its records spread evenly, and members at the sites that
// will then be busiest take none. A site's members prefer the same cell, whatever their pools, because
// connections and permits are for a site and a cell. Other regions stand by only for their own owners, or where room is short. A plan changes
// as little as it can, because each change is an entry in a cell's log.
//
// Lots that wait for an heir come before all that. Each is promised room at one member that may hold
// all of it, and at others if the cell leaves that room unused. Regions do not confer, so each
// begins with the cells that the others come to last, and leaves to them what they have provided for.
package standby

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"example.com/kestrel/internal/core/group"
)

const (
	// fewHeirs is how many members of a region stand by with any cell that has records.
	fewHeirs = 3
	// leastLot is the fewest records that are worth one more heir's renewals and connections.
	leastLot = 128
	// A member's capacity is taken to be divided among so many cells.
	usualCells = 4
	// fewCells is the size of a fleet in which members stand by with every cell, records or not.
	fewCells = 8
	// idleShare divides a member's greatest weight to give the least that any of its cells gets.
	idleShare = 32
	// A region that holds one part in residentShare of a cell's records has near heirs for them.
	residentShare = 32
)

// Role is what the planning region is to a cell.
type Role int

// The roles.
const (
	// Backs is any region but the next two.
	Backs Role = iota
	// Leads is the region of the cell's preferred leader.
	Leads
	// Succeeds is the region that leads the cell once that one is lost.
	Succeeds
)

// Demand is what one cell reports of the pool.
type Demand struct {
	Cell group.ID
	// Region leads the cell. The cells of one region lose their owners together.
	Region string
	Role   Role
	// Voters are the cell's sites, and Machines the hosts of their nodes.
	Voters, Machines []string
	Records          int
	// Largest is the most records that one session holds.
	Largest int
	// Abroad is how many are held outside Region, and Local how many in the planning region.
	Abroad, Local int
	// SuccessorRoom is what members in the succeeding region can still inherit, and SuccessorHeirs
	// how many of them have room.
	SuccessorRoom, SuccessorHeirs int
	// Backing says that members in the planning region have room there.
	Backing bool
	// LeftToNearer says that regions with voters of the cell stand by, or did until just now, and this one has none.
	LeftToNearer bool
	// OthersRoom and OthersHeirs are what the cell has from members in the planning region that some other planner hears.
	OthersRoom, OthersHeirs int
	// Slow says that the cell is short of processor time, so that unused room says little of a member.
	Slow bool
	// Mixed says that the pool has members for other keys, which other regions' heirs may all be.
	Mixed bool
	// Waiting is what finds no heir, as of the time At, which is not zero.
	Waiting []Lots
	At      time.Duration
	// Silent is the members that the cell expects to expire.
	Silent []uint64
	// Planner is the planning region, and Rivals the room that the cell has in others.
	Planner string
	Rivals  []Offer
	// starved is how many of those records some member could take.
	starved int
}

// Offer is the room that a cell has with a member of another region, whose whole capacity is Capacity.
type Offer struct {
	Region         string
	Room, Capacity int
}

// need is how many records the planning region should be ready to inherit.
func (d Demand) need() int {
	switch d.Role {
	case Succeeds:
		return d.Records
	case Leads:
		return min(d.Records, max(2*d.Largest+1, d.Abroad))
	}
	need := Shortfall(d.Records, d.SuccessorRoom, d.SuccessorHeirs)
	// To leave a cell shifts all of a member's room, which may put other cells short, and so on for ever.
	if d.Backing && d.SuccessorRoom < d.Records+d.Records/2 {
		need = max(need, 1)
	}
	if d.LeftToNearer && d.starved == 0 {
		need = 0
	}
	if d.Mixed {
		need = max(need, min(d.Records, 1))
	}
	if Resident(d.Local, d.Records) {
		need = max(need, min(d.Local, 2*d.Largest+1))
	}
	return need
}

// Resident reports whether a region holds enough of a cell's records to stand by for its own owners. The few that
// handoffs bring would otherwise have every region stand by with every cell.
func Resident(held, records int) bool { return held > 0 && held*residentShare >= records }

// Shortfall is for how many of a cell's records some heirs, with so much room among them, do not provide.
func Shortfall(records, room, heirs int) int {
	// So few may be the owners themselves.
	if heirs < fewHeirs {
		return max(records-room, min(records, 1))
	}
	return max(records-room, 0)
}

// Plan is how many records a member may inherit in each cell, counting those that it already has.
type Plan map[group.ID]int

// Member is one session of the pool.
type Member struct {
	Session  uint64
	Capacity int
	// Machine is the host of its site's node, which other sites may share.
	Site, Machine string
	// Place is that of the site in its region's list, which has Places.
	Place, Places int
	// Prefixes are those of the keys that it may hold, or empty for all.
	Prefixes []string
	// Home is the cell of the member's site, with which it always stands by, or zero.
	Home      group.ID
	Inherited map[group.ID]int
	// Current is nil for a member that has no plan yet.
	Current Plan
	// Promises is carried from one plan to the next.
	Promises Promises
	// Owed is the cells with records that are to fail back to it, which they can only while it is attached.
	Owed []group.ID
}

func (m Member) free() int {
	free := m.Capacity
	for _, count := range m.Inherited {
		free -= count
	}
	return max(free, 0)
}

// seat is a member while cells are being dealt.
type seat struct {
	Member
	cells map[group.ID]bool
	// promised is the room that is set aside for lots that wait.
	promised map[group.ID]int
	// load counts the member's cells in the region being dealt.
	load int
}

// Plans returns each member's next plan, which is its current one if that is still good enough.
func Plans(members []Member, demands []Demand) []Plan {
	seats := make([]*seat, len(members))
	var open []*seat
	for i, m := range members {
		seats[i] = &seat{Member: m, cells: map[group.ID]bool{}, promised: map[group.ID]int{}}
		if m.free() > 0 {
			open = append(open, seats[i])
		}
	}
	slices.SortFunc(open, func(a, b *seat) int { return cmp.Or(a.Place-b.Place, cmp.Compare(a.Session, b.Session)) })

	regions := map[string][]Demand{}
	byCell := map[group.ID]Demand{}
	claims, starved := claimsOn(open, demands), map[group.ID]int{}
	for _, c := range claims {
		starved[c.cell] += c.Size * c.Count
	}
	for _, d := range demands {
		d.starved, d.Records = starved[d.Cell], max(d.Records, starved[d.Cell])
		byCell[d.Cell] = d
		regions[d.Region] = append(regions[d.Region], d)
	}
	for _, region := range slices.Sorted(maps.Keys(regions)) {
		cells := regions[region]
		slices.SortFunc(cells, func(a, b Demand) int { return cmp.Compare(a.Cell, b.Cell) })
		everywhere := len(demands) <= fewCells
		if everywhere || slices.ContainsFunc(cells, func(d Demand) bool { return d.need()+d.starved > 0 }) {
			able := unburdened(open, cells)
			deal(able, cells, wantedHeirs(able, cells, everywhere))
		}
	}
	promiseRoom(seats, claims, byCell)

	heirs := map[group.ID]int{}
	for _, s := range seats {
		if s.Home != 0 && s.Capacity > 0 {
			s.cells[s.Home] = true
		}
		for cell := range s.cells {
			heirs[cell]++
		}
	}
	plans := make([]Plan, len(seats))
	for i, s := range seats {
		if plans[i] = divide(s, byCell, heirs); goodEnough(s, plans[i]) {
			plans[i] = s.Current
		}
	}
	return plans
}

// unburdened leaves out the members whose machines will be busy when one region's cells fail over, or else those whose sites will,
// if the others are enough of the pool and have ample room. A voter's part of a burst costs its machine as much as several heirs' do.
func unburdened(open []*seat, cells []Demand) []*seat {
	need, voters, machines := 0, map[string]bool{}, map[string]bool{}
	for _, d := range cells {
		if d.Role == Leads || d.starved > 0 {
			return open
		}
		need += d.need()
		for _, site := range d.Voters {
			voters[site] = true
		}
		for _, machine := range d.Machines {
			machines[machine] = true
		}
	}
	suffice := func(idle []*seat, least int) bool {
		return len(idle) >= max(fewHeirs, least) && freeRoom(idle) >= usualCells*need
	}
	idle := slices.DeleteFunc(slices.Clone(open), func(s *seat) bool { return voters[s.Site] })
	if !suffice(idle, len(open)/2) {
		return open
	}
	if apart := slices.DeleteFunc(slices.Clone(idle), func(s *seat) bool { return machines[s.Machine] }); suffice(apart, len(open)*2/5) {
		return apart
	}
	return idle
}

func freeRoom(seats []*seat) (free int) {
	for _, s := range seats {
		free += s.free()
	}
	return free
}

// wantedHeirs is how many members each of one region's cells should have.
func wantedHeirs(open []*seat, cells []Demand, everywhere bool) []int {
	need, free := 0, freeRoom(open)+1
	for _, d := range cells {
		need += d.need()
	}
	lot := max(1, min(leastLot, free/max(1, usualCells*len(open))))
	wanted := make([]int, len(cells))
	var supply Supply
	for i, d := range cells {
		share := min(int(math.Round(float64(len(open))*float64(d.need())/float64(max(need, 1)))), d.need()/lot)
		if d.need() > 0 || everywhere {
			share = max(share, fewHeirs)
		}
		// A planner that hears two of 900 members must not give each of them all the cells.
		if d.OthersHeirs > 0 && !everywhere {
			if supply == nil {
				supply = supplyOf(open)
			}
			own := supply[d.Cell]
			if Shortfall(d.need(), own.Room+d.OthersRoom, own.Heirs+d.OthersHeirs) == 0 && d.need() > 0 {
				share = own.Heirs
			}
		}
		if d.starved > 0 {
			share = max(share, fewHeirs+2*d.starved*len(open)/free)
		}
		wanted[i] = min(share, len(open))
	}
	return wanted
}
