package steward

import (
	"math"

	"example.com/kestrel/internal/wire"
)

const (
	// cellBurst is what a cell should have to send and take back when all its owners are lost: its
	// values, and recordBurst for the work on each record. Small machines do that in about a second.
	cellBurst   = 16 << 20
	recordBurst = 1 << 10
	// cellRate is how many events a second a cell should have.
	cellRate = 2000
	// A region gets more cells when its own are on average so many times what they should be.
	outgrown = 1.5
	// It has at most one for so many sites. By then every site shares in a failover, and more cells
	// would only cost more.
	leastSitesPerCell = 2
	// A cell of this size sheds homes if another is much smaller.
	largeCell = 1.25
	// No home counts as larger than this. It fills a cell, and its small neighbours should still leave.
	largestHome = 2
)

func burstOf(home *wire.HomeState) uint64 { return home.Bytes + home.Records*recordBurst }

// size is the part of a cell that the home fills.
func (h *homeLoad) size() float64 { return min(float64(burstOf(h.HomeState))/cellBurst, largestHome) }

// cellsWanted is how many cells a region should have, which is never fewer than it has.
func (b *balancer) cellsWanted(cells, sites int) int {
	if b.periods < balancePeriods {
		return cells
	}
	var bySize, byRate float64
	for _, home := range b.homes {
		// One home cannot fill more than one cell.
		bySize, byRate = bySize+min(home.size(), 1), byRate+min(home.leastRate()/cellRate, 1)
	}
	if filled := max(bySize, byRate); filled > outgrown*float64(cells) {
		return max(cells, min(int(math.Round(filled)), sites/leastSitesPerCell))
	}
	return cells
}

// expectedSizes shares out the cells that the settings give a region among its sites' homes, by
// their weights. A home counts as no smaller, so a region that grows comes to the layout of a new one.
func expectedSizes(v *view) map[string]float64 {
	sizes, weights := map[string]float64{}, 0.0
	for _, site := range v.own.Sites {
		weights += float64(max(site.Weight, 1))
	}
	for _, site := range v.own.Sites {
		sizes[site.Name] = float64(max(site.Weight, 1)) / weights * float64(v.staying.Settings.Cells(len(v.own.Sites)))
	}
	return sizes
}
