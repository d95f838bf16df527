package steward

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"example.com/kestrel/internal/group"
	"example.com/kestrel/internal/wire"
)

const (
	// balanceWindow is how long load is measured for. A region moves at most one home per window.
	balanceWindow = 2 * time.Minute
	// A home leaves the busiest cell only if that cell has at least busyRate events a second and
	// skew times its region's mean, and if the move takes off at least leastGain of its load.
	busyRate  = 500
	skew      = 1.5
	leastGain = 0.1
	// largestMove keeps the time for which a home is frozen short. Operators may move larger ones.
	largestMove = 20_000
)

// balancer evens the load of a region's cells. It is pure.
type balancer struct {
	start     time.Time
	revisions map[string]uint64
}

// plan takes the statistics of all a healthy region's cells, and at the end of a window may name a
// home to move. Nil statistics end the window, since a failover is not load.
func (b *balancer) plan(now time.Time, stats map[group.ID]*wire.Stats) (home string, to group.ID) {
	if len(stats) == 0 {
		*b = balancer{}
		return "", 0
	}
	if b.revisions != nil && now.Sub(b.start) < balanceWindow {
		return "", 0
	}
	revisions, rates, loads, total := map[string]uint64{}, map[string]float64{}, map[group.ID]float64{}, 0.0
	cells := slices.Sorted(maps.Keys(stats))
	for _, cell := range cells {
		for _, state := range stats[cell].Homes {
			if state.Phase != wire.HomeState_SERVING {
				continue
			}
			revisions[state.Name] = state.Revision
			if before, known := b.revisions[state.Name]; known && state.Revision > before {
				rates[state.Name] = float64(state.Revision-before) / now.Sub(b.start).Seconds()
				loads[cell] += rates[state.Name]
				total += rates[state.Name]
			}
		}
	}
	b.start, b.revisions = now, revisions

	slices.SortStableFunc(cells, func(a, b group.ID) int { return cmp.Compare(loads[a], loads[b]) })
	idlest, busiest := cells[0], cells[len(cells)-1]
	if loads[busiest] < max(busyRate, skew*total/float64(len(cells))) {
		return "", 0
	}
	best := (1 - leastGain) * loads[busiest]
	for _, state := range stats[busiest].Homes {
		peak := max(loads[busiest]-rates[state.Name], loads[idlest]+rates[state.Name])
		if state.Phase == wire.HomeState_SERVING && state.Records <= largestMove && peak < best {
			home, to, best = state.Name, idlest, peak
		}
	}
	return home, to
}
