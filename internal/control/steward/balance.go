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
	// The busiest and the idlest of many cells lie far apart by chance. So the skew of loads is
	// larger by widening for each doubling of the cells beyond fewCells: 2.3 for 23 cells, and 2.8 for 90.
	fewCells, widening = 4, 0.3
	// Then all busy cells shed down to evenEnough times the idlest's, so that none is left at the brink.
	evenEnough = 1.15
	// A move must narrow the gap between its two cells by this share of the busier one's load.
	leastGain = 0.02
	// Below idleRate a cell's load does not matter.
	idleRate = busyRate / 5
	// A home stays for restAfterMove after anyone has moved it, or tried to.
	restAfterMove = 10 * time.Minute
	// largestMove, as a burst, keeps the time for which a home is frozen short. Operators may move larger ones.
	largestMove = 40 << 20
	// With a stage that time depends only on the records. The bytes then bound how long the move takes.
	mostStagedRecords, mostStagedBytes = 40_000, 256 << 20
)

// balancer evens the sizes and the loads of a region's cells. It is pure.
type balancer struct {
	homes      map[string]*homeLoad
	observedAt time.Time
	// periods counts those that have been observed since the last reset.
	periods int
	// stages says that moves send their values ahead.
	stages bool
}

// homeLoad is a home as it was last seen. Its revision goes with it from cell to cell.
type homeLoad struct {
	*wire.HomeState
	cell      group.ID
	restUntil time.Time
	// seenAt is when its cell last answered.
	seenAt time.Time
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

// leastRate is what the home has kept up through all the last periods.
func (h *homeLoad) leastRate() float64 {
	if len(h.rates) == 0 {
		return 0
	}
	return slices.Min(h.rates)
}

// plannedMove takes a home from one cell to another.
type plannedMove struct {
	home     string
	from, to group.ID
}

// reset forgets the loads, since what a region does while it is unwell says little about them.
func (b *balancer) reset() { b.periods, b.observedAt = 0, time.Time{} }

// observe ends a period with the statistics of all the region's cells. A cell that is late has those of the last
// period again, and its homes keep their rates.
func (b *balancer) observe(now time.Time, stats map[group.ID]*wire.Stats) {
	homes := map[string]*homeLoad{}
	for cell, cellStats := range stats {
		for _, state := range cellStats.Homes {
			present := state.Phase == wire.HomeState_SERVING || state.Phase == wire.HomeState_FROZEN
			// The cells are read at different moments, so a home that moves may show in two.
			if other := homes[state.Name]; present && (other == nil || other.Epoch < state.Epoch) {
				homes[state.Name] = &homeLoad{HomeState: state, cell: cell, seenAt: now}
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
			rate := float64(home.Revision-before.Revision) / now.Sub(before.seenAt).Seconds()
			if home.HomeState == before.HomeState {
				rate, home.seenAt = before.load(), before.seenAt
			}
			home.rates = append([]float64{rate}, before.rates[:min(len(before.rates), balancePeriods-1)]...)
		}
	}
	if !b.observedAt.IsZero() {
		b.periods++
	}
	b.homes, b.observedAt = homes, now
}

// plan lists the moves that even out the cells, most urgent first: by size, or else by load. Each
// narrows a gap between its two cells, and none makes the busier of the two busier, so under a steady
// load the moves come to an end. No home counts as smaller than it is expected to be.
func (b *balancer) plan(cells []group.ID, expected map[string]float64) []plannedMove {
	if b.periods < balancePeriods || len(cells) < 2 {
		return nil
	}
	size := func(h *homeLoad) float64 { return max(h.size(), expected[h.Name]) }
	sizes := newScale(size, largeCell, skew)
	loads := newScale((*homeLoad).load, busyRate, skew+widening*max(math.Log2(float64(len(cells))/fewCells), 0))
	movable := map[group.ID][]*homeLoad{}
	for _, name := range slices.Sorted(maps.Keys(b.homes)) {
		home := b.homes[name]
		if home.Phase == wire.HomeState_FROZEN {
			return nil
		}
		sizes.add(home, slices.Repeat([]float64{size(home)}, balancePeriods))
		loads.add(home, home.rates)
		if b.movable(home) {
			movable[home.cell] = append(movable[home.cell], home)
		}
	}
	if moves := even(cells, movable, sizes, loads); len(moves) > 0 {
		return moves
	}
	return even(cells, movable, loads, loads)
}

func (b *balancer) movable(home *homeLoad) bool {
	small := burstOf(home.HomeState) <= largestMove
	stageable := b.stages && home.Records <= mostStagedRecords && home.Bytes <= mostStagedBytes
	return (small || stageable) && !b.observedAt.Before(home.restUntil)
}

// foreseen is the balancer as it will be if the last period's load lasts.
func (b *balancer) foreseen() *balancer {
	future := &balancer{homes: map[string]*homeLoad{}, observedAt: b.observedAt, periods: balancePeriods, stages: b.stages}
	for name, home := range b.homes {
		steady := *home
		steady.rates = slices.Repeat(home.rates[:min(len(home.rates), 1)], balancePeriods)
		future.homes[name] = &steady
	}
	return future
}

// scale is one measure of a region's cells.
type scale struct {
	of func(*homeLoad) float64
	// heavy is the least for which a cell sheds homes, and skew how many times the lightest cell's that must be.
	heavy, skew float64
	// totals follows the planned moves, and recent has the cells' totals in each of the last periods.
	totals map[group.ID]float64
	recent map[group.ID][balancePeriods]float64
}

func newScale(of func(*homeLoad) float64, heavy, skew float64) *scale {
	return &scale{of, heavy, skew, map[group.ID]float64{}, map[group.ID][balancePeriods]float64{}}
}

func (s *scale) add(home *homeLoad, periods []float64) {
	recent := s.recent[home.cell]
	for i, amount := range periods {
		recent[i] += amount
	}
	s.totals[home.cell], s.recent[home.cell] = s.totals[home.cell]+s.of(home), recent
}

func (s *scale) compare(a, b group.ID) int { return cmp.Compare(s.totals[a], s.totals[b]) }

// above lists the cells that in every period were heavy, and had so many times what another had.
func (s *scale) above(cells []group.ID, factor float64, other group.ID) []group.ID {
	return slices.DeleteFunc(slices.Clone(cells), func(cell group.ID) bool {
		for i, amount := range s.recent[cell] {
			if amount < max(s.heavy, factor*s.recent[other][i]) {
				return true
			}
		}
		return false
	})
}

// even plans moves from the heaviest cells of one scale to the lightest.
func even(cells []group.ID, movable map[group.ID][]*homeLoad, by, loads *scale) (moves []plannedMove) {
	lightest := slices.MinFunc(cells, by.compare)
	for shedding := by.above(cells, by.skew, lightest); len(shedding) > 0; {
		from, to := slices.MaxFunc(shedding, by.compare), slices.MinFunc(cells, by.compare)
		harmless := slices.DeleteFunc(slices.Clone(movable[from]), func(h *homeLoad) bool {
			return loads.totals[to]+h.load() > max(loads.totals[from], idleRate)
		})
		home := by.bestToMove(harmless, from, to)
		if home == nil {
			shedding = slices.DeleteFunc(shedding, func(cell group.ID) bool { return cell == from })
			continue
		}
		if moves = append(moves, plannedMove{home.Name, from, to}); len(moves) == 1 {
			shedding = by.above(cells, evenEnough, lightest)
		}
		for _, s := range slices.Compact([]*scale{by, loads}) {
			s.totals[from], s.totals[to] = s.totals[from]-s.of(home), s.totals[to]+s.of(home)
		}
		movable[from] = slices.DeleteFunc(movable[from], func(other *homeLoad) bool { return other == home })
	}
	return moves
}

// bestToMove picks the home that leaves two cells closest, or nil if none is worth its move.
func (s *scale) bestToMove(homes []*homeLoad, from, to group.ID) (best *homeLoad) {
	heavy, light := s.totals[from], s.totals[to]
	if heavy <= evenEnough*light {
		return nil
	}
	gap := heavy - light
	narrowest := gap - leastGain*heavy
	for _, home := range homes {
		if left := math.Abs(gap - 2*s.of(home)); left < narrowest {
			best, narrowest = home, left
		}
	}
	return best
}
