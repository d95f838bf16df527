package standby

import (
	"cmp"
	"slices"

	"example.com/kestrel/internal/core/group"
)

// dealing gives the cells of one region their heirs. Cells are named by their places in its lists.
type dealing struct {
	cells          []Demand
	wanted, counts []int
	// limit is how many of the cells a member should have.
	limit int
}

// deal gives each of one region's cells about its wanted number of heirs, and each member about
// the same number of those cells, keeping what it can of the current plans.
func deal(open []*seat, cells []Demand, wanted []int) {
	total, places := 0, map[group.ID]int{}
	var wanting []int
	starving := slices.ContainsFunc(cells, func(d Demand) bool { return d.starved > 0 })
	for i, count := range wanted {
		total += count
		places[cells[i].Cell] = i
		if count > 0 {
			wanting = append(wanting, i)
		}
	}
	if total == 0 {
		return
	}
	// A total that rounding has put just over a multiple of the members must not raise the limit.
	limit := max(1, (total-len(open)/10+len(open)-1)/len(open))
	d := dealing{cells: cells, wanted: wanted, counts: make([]int, len(cells)), limit: limit}
	// Every pool's plan arrives at the same favourite: of 40 cells, site 93 of 200 has the one at place 18.
	// Sites in a row share their sponsors, which need a key for each voter of each of their cells.
	favourite := func(s *seat) int { return wanting[s.Place*len(wanting)/max(s.Places, s.Place+1)] }

	for _, s := range open {
		s.load = 0
		if home, here := places[s.Home]; here {
			d.give(s, home)
		}
	}
	for _, s := range open {
		if _, had := s.Current[cells[favourite(s)].Cell]; had {
			d.keep(s, favourite(s))
		}
	}
	for _, s := range open {
		// Room that waiting lots count on must stay where it is.
		if i := favourite(s); d.counts[i] < wanted[i] && !starving {
			d.keep(s, i)
		}
	}
	for _, s := range open {
		for _, i := range s.currentAmong(places) {
			d.keep(s, i)
		}
	}
	for _, i := range wanting {
		d.fill(open, i)
	}
}

// currentAmong lists, in order, the places of the member's current cells.
func (s *seat) currentAmong(places map[group.ID]int) (current []int) {
	for cell := range s.Current {
		if i, here := places[cell]; here {
			current = append(current, i)
		}
	}
	slices.Sort(current)
	return current
}

func (d *dealing) give(s *seat, i int) {
	s.cells[d.cells[i].Cell] = true
	s.load++
	d.counts[i]++
}

// keep gives a cell to a member if both can take more. One heir too many is tolerated, or every small
// change in demand would move somebody.
func (d *dealing) keep(s *seat, i int) {
	most := d.wanted[i] + min(d.wanted[i], 1)
	if s.load < d.limit && d.counts[i] < most && !s.cells[d.cells[i].Cell] {
		d.give(s, i)
	}
}

// fill gives a cell the heirs that it still wants, from the members with the fewest cells.
func (d *dealing) fill(open []*seat, i int) {
	enough := max(fewHeirs, d.wanted[i]-d.wanted[i]/4)
	for d.counts[i] < d.wanted[i] {
		var best *seat
		for _, s := range open {
			better := best == nil || cmp.Or(s.load-best.load, len(s.cells)-len(best.cells)) < 0
			if better && !s.cells[d.cells[i].Cell] {
				best = s
			}
		}
		if best.load >= d.limit && d.counts[i] >= enough && d.cells[i].starved == 0 {
			return
		}
		d.give(best, i)
	}
}
