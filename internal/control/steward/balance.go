package steward

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"example.com/kestrel/internal/core/directory"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/wire"
)

const (
	// A cell sheds homes if in each of the last balancePeriods, which are statsPeriod long, it had
	// busyRate events a second and skew times the load of its region's idlest cell.
	balancePeriods = 6
	busyRate       = 500
	skew           = 1.5
	// Then all busy cells shed down to evenEnough times the idlest's, so that none is left at the brink.
	evenEnough = 1.15
	// A move must narrow the gap between its two cells by this share of the busier one's load.
	leastGain = 0.02
	// A home stays for restAfterMove after anyone has moved it, or tried to.
	restAfterMove = 10 * time.Minute
	// largestMove keeps the time for which a home is frozen short. Operators may move larger ones.
	largestMove = 20_000
)

// balancer evens the load of a region's cells. It is pure.
type balancer struct {
	homes      map[string]*homeLoad
	observedAt time.Time
	// periods counts those that have been observed since the last reset.
	periods int
}

// homeLoad is a home as it was last seen. Its revision goes with it from cell to cell.
type homeLoad struct {
	*wire.HomeState
	cell      group.ID
	restUntil time.Time
	// rates has its events a second in the last periods, newest first.
	rates []float64
}

// load is the mean rate, or more if that has lately risen: such a home's cell is not an idle one.
func (h *homeLoad) load() (load float64) {
	for _, rate := range h.rates {
		load += rate / float64(len(h.rates))
	}
	if len(h.rates) > 1 {
		load = max(load, min(h.rates[0], h.rates[1]))
	}
	return load
}

// plannedMove takes a home from one cell to another.
type plannedMove struct {
	home     string
	from, to group.ID
}

// reset forgets the loads, since what a region does while it is unwell says little about them.
func (b *balancer) reset() { b.periods, b.observedAt = 0, time.Time{} }

// observe ends a period with the statistics of all the region's cells.
func (b *balancer) observe(now time.Time, stats map[group.ID]*wire.Stats) {
	homes := map[string]*homeLoad{}
	for cell, cellStats := range stats {
		for _, state := range cellStats.Homes {
			present := state.Phase == wire.HomeState_SERVING || state.Phase == wire.HomeState_FROZEN
			// The cells are read at different moments, so a home that moves may show in two.
			if other := homes[state.Name]; present && (other == nil || other.Epoch < state.Epoch) {
				homes[state.Name] = &homeLoad{HomeState: state, cell: cell}
			}
		}
	}
	for name, home := range homes {
		before := b.homes[name]
		if before != nil && before.Epoch == home.Epoch {
			home.restUntil = before.restUntil
		} else if b.homes != nil && home.Epoch > directory.FirstEpoch {
			home.restUntil = now.Add(restAfterMove)
		}
		if before != nil && !b.observedAt.IsZero() && home.Revision >= before.Revision {
			rate := float64(home.Revision-before.Revision) / now.Sub(b.observedAt).Seconds()
			home.rates = append([]float64{rate}, before.rates[:min(len(before.rates), balancePeriods-1)]...)
		}
	}
	if !b.observedAt.IsZero() {
		b.periods++
	}
	b.homes, b.observedAt = homes, now
}

// plan lists the moves that even out the cells, most urgent first. Each narrows the gap between its
// two cells, so under a steady load the moves come to an end.
func (b *balancer) plan(cells []group.ID) (moves []plannedMove) {
	if b.periods < balancePeriods || len(cells) < 2 {
		return nil
	}
	loads, recent, movable := map[group.ID]float64{}, map[group.ID][balancePeriods]float64{}, map[group.ID][]*homeLoad{}
	for _, name := range slices.Sorted(maps.Keys(b.homes)) {
		home := b.homes[name]
		if home.Phase == wire.HomeState_FROZEN {
			return nil
		}
		periods := recent[home.cell]
		for i, rate := range home.rates {
			periods[i] += rate
		}
		loads[home.cell], recent[home.cell] = loads[home.cell]+home.load(), periods
		if home.Records <= largestMove && !b.observedAt.Before(home.restUntil) {
			movable[home.cell] = append(movable[home.cell], home)
		}
	}
	byLoad := func(a, b group.ID) int { return cmp.Compare(loads[a], loads[b]) }
	idlest := recent[slices.MinFunc(cells, byLoad)]
	above := func(factor float64) []group.ID {
		return slices.DeleteFunc(slices.Clone(cells), func(cell group.ID) bool {
			for i, load := range recent[cell] {
				if load < max(busyRate, factor*idlest[i]) {
					return true
				}
			}
			return false
		})
	}
	for shedding := above(skew); len(shedding) > 0; {
		from, to := slices.MaxFunc(shedding, byLoad), slices.MinFunc(cells, byLoad)
		home := bestToMove(movable[from], loads[from], loads[to])
		if home == nil {
			shedding = slices.DeleteFunc(shedding, func(cell group.ID) bool { return cell == from })
			continue
		}
		if moves = append(moves, plannedMove{home.Name, from, to}); len(moves) == 1 {
			shedding = above(evenEnough)
		}
		loads[from], loads[to] = loads[from]-home.load(), loads[to]+home.load()
		movable[from] = slices.DeleteFunc(movable[from], func(other *homeLoad) bool { return other == home })
	}
	return moves
}

// bestToMove picks the home that leaves two cells' loads closest, or nil if none is worth its move.
func bestToMove(homes []*homeLoad, busy, idle float64) (best *homeLoad) {
	if busy <= evenEnough*idle {
		return nil
	}
	gap := busy - idle
	narrowest := gap - leastGain*busy
	for _, home := range homes {
		if left := math.Abs(gap - 2*home.load()); left < narrowest {
			best, narrowest = home, left
		}
	}
	return best
}
