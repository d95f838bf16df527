// Package standby decides with which cells the members of a pool stand by, and how each divides
// its capacity. It plans for one pool in one region, from what the cells report, and is pure.
//
// A pool may have two members or thousands. Each cell with records of the pool gets a few heirs
// however small the pool is, and each member gets only a few cells however large the fleet is. A
// region works hardest for the cells that it would lead if their own region were lost: every
// member takes the same number of that region's cells, so that its records spread evenly. A plan
// changes as little as it can, because each change is an entry in a cell's log.
package standby

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"example.com/kestrel/internal/core/group"
)

const (
	// fewHeirs is how many members of a region stand by with any cell that has records.
	fewHeirs = 3
	// successorCells is how many cells a member takes in all from the regions that its own succeeds.
	successorCells = 6
	// fewCells is the size of a fleet in which members stand by with every cell, records or not.
	fewCells = 8
	// idleShare divides a member's greatest weight to give the least that any of its cells gets.
	idleShare = 32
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
	Region  string
	Role    Role
	Records int
	// Largest is the most records that one session holds.
	Largest int
	// SuccessorRoom is what members in the succeeding region can still inherit.
	SuccessorRoom int
	// Starved is how many records have lost their owner and find no heir.
	Starved int
}

// need is how many records the planning region should be ready to inherit.
func (d Demand) need() int {
	switch d.Role {
	case Succeeds:
		return d.Records
	case Leads:
		return min(d.Records, 2*d.Largest+1)
	default:
		return max(d.Records-d.SuccessorRoom, min(d.Records, 1))
	}
}

// Plan is how many records a member may inherit in each cell, counting those that it already has.
type Plan map[group.ID]int

// Member is one session of the pool.
type Member struct {
	Session  uint64
	Capacity int
	// Fixed is the cells that the member deals with anyway: its site's, and where it holds leases.
	Fixed     []group.ID
	Inherited map[group.ID]int
	// Current is nil for a member that has no plan yet.
	Current Plan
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
	// load counts the member's cells in the region being dealt.
	load int
}

// Plans returns each member's next plan, which is its current one if that is still good enough.
func Plans(members []Member, demands []Demand) []Plan {
	seats := make([]*seat, len(members))
	var open []*seat
	for i, m := range members {
		seats[i] = &seat{Member: m, cells: map[group.ID]bool{}}
		if m.free() > 0 {
			open = append(open, seats[i])
		}
	}
	slices.SortFunc(open, func(a, b *seat) int { return cmp.Compare(a.Session, b.Session) })

	regions, succeeded := map[string][]Demand{}, map[string]bool{}
	byCell := map[group.ID]Demand{}
	for _, d := range demands {
		byCell[d.Cell] = d
		regions[d.Region] = append(regions[d.Region], d)
		if d.Role == Succeeds && d.Records > 0 {
			succeeded[d.Region] = true
		}
	}
	for _, region := range slices.Sorted(maps.Keys(regions)) {
		cells := regions[region]
		slices.SortFunc(cells, func(a, b Demand) int { return cmp.Compare(a.Cell, b.Cell) })
		deal(open, cells, wantedHeirs(open, cells, len(succeeded), len(demands) <= fewCells))
	}

	heirs := map[group.ID]int{}
	for _, s := range seats {
		for _, cell := range s.Fixed {
			s.cells[cell] = true
		}
		for cell := range s.cells {
			heirs[cell]++
		}
	}
	plans := make([]Plan, len(seats))
	for i, s := range seats {
		if plans[i] = divide(s, byCell, heirs); goodEnough(s, plans[i], byCell) {
			plans[i] = s.Current
		}
	}
	return plans
}

// wantedHeirs is how many members each of one region's cells should have.
func wantedHeirs(open []*seat, cells []Demand, succeeded int, smallFleet bool) []int {
	need, free := 0, 1
	for _, d := range cells {
		need += d.need()
	}
	for _, s := range open {
		free += s.free()
	}
	wanted := make([]int, len(cells))
	for i, d := range cells {
		perMember := 1
		if d.Role == Succeeds {
			perMember = max(1, successorCells/2/max(1, succeeded/2))
		}
		// No cell needs more heirs than it has records for.
		share := min(int(math.Round(float64(perMember*len(open))*float64(d.need())/float64(max(need, 1)))), d.need())
		if d.Records > 0 || smallFleet {
			share = max(share, fewHeirs)
		}
		if d.Starved > 0 {
			share = max(share, fewHeirs+2*d.Starved*len(open)/free)
		}
		wanted[i] = min(share, len(open))
	}
	return wanted
}

// deal gives each of one region's cells about its wanted number of heirs, and each member about
// the same number of those cells, keeping what it can of the current plans.
func deal(open []*seat, cells []Demand, wanted []int) {
	if len(open) == 0 {
		return
	}
	total := 0
	for _, count := range wanted {
		total += count
	}
	// A total that rounding has put just over a multiple of the members must not raise the limit.
	limit := max(1, (total-len(open)/10+len(open)-1)/len(open))
	counts := make([]int, len(cells))
	give := func(s *seat, i int) {
		s.cells[cells[i].Cell] = true
		s.load++
		counts[i]++
	}
	for _, s := range open {
		s.load = 0
		for i, d := range cells {
			if slices.Contains(s.Fixed, d.Cell) {
				give(s, i)
			}
		}
	}
	// One heir too many is tolerated, or every small change in demand would move somebody.
	for _, s := range open {
		for i, d := range cells {
			if _, had := s.Current[d.Cell]; had && !s.cells[d.Cell] && s.load < limit && counts[i] < wanted[i]+min(wanted[i], 1) {
				give(s, i)
			}
		}
	}
	for i, d := range cells {
		for counts[i] < wanted[i] {
			var best *seat
			for _, s := range open {
				if !s.cells[d.Cell] && (best == nil || cmp.Or(s.load-best.load, len(s.cells)-len(best.cells)) < 0) {
					best = s
				}
			}
			if best.load >= limit && counts[i] >= max(fewHeirs, wanted[i]-wanted[i]/4) && d.Starved == 0 {
				break
			}
			give(best, i)
		}
	}
}
