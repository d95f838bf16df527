package standby

import (
	"maps"
	"slices"

	"example.com/kestrel/internal/core/group"
)

// divide shares a member's free capacity among its cells: first what it has promised to lots that wait,
// and the rest by what each cell would ask of this member.
func divide(s *seat, demands map[group.ID]Demand, heirs map[group.ID]int) Plan {
	plan := Plan{}
	cells := slices.Sorted(maps.Keys(s.cells))
	weights := make([]float64, len(cells))
	for i, cell := range cells {
		weights[i] = float64(demands[cell].need()) / float64(heirs[cell])
	}
	for _, cell := range s.Owed {
		plan[cell] = 0
	}
	if len(cells) > 0 {
		// A cell without records gets a little, for those that it may have before the next plan.
		least := slices.Max(weights) / idleShare
		if least == 0 {
			least = 1
		}
		for i := range weights {
			weights[i] = max(weights[i], least)
		}
		rest := apportion(s.unpromised(), weights, s.Session)
		for i, cell := range cells {
			plan[cell] = s.promised[cell] + rest[i]
		}
	}
	for cell, count := range s.Inherited {
		if count > 0 {
			plan[cell] += count
		}
	}
	return plan
}

// apportion splits a total in proportion to weights. The rounding depends on the seed, so that
// members with little capacity do not all favour the same cell.
func apportion(total int, weights []float64, seed uint64) []int {
	shares := make([]int, len(weights))
	var sum, reached float64
	for _, weight := range weights {
		sum += weight
	}
	if sum == 0 {
		return shares
	}
	offset, given := (float64(seed%1000)+0.5)/1000, 0
	for i, weight := range weights {
		reached += weight
		shares[i] = min(int(float64(total)*(reached/sum)+offset), total) - given
		given += shares[i]
	}
	return shares
}

// goodEnough reports whether a member's current plan is within a quarter of the ideal one.
func goodEnough(s *seat, ideal Plan) bool {
	if s.Current == nil || len(s.Current) != len(ideal) {
		return false
	}
	committed := 0
	for cell, capacity := range ideal {
		current, had := s.Current[cell]
		room, wantedRoom := current-s.Inherited[cell], capacity-s.Inherited[cell]
		if !had || room < wantedRoom-wantedRoom/4 || room < s.promised[cell] {
			return false
		}
		committed += max(current, s.Inherited[cell])
	}
	return committed <= s.Capacity
}
