// Package roles derives from the topology which sites carry a region's renewals. It states only a
// preference: any node plays the role that it is asked to, so nodes need not agree.
package roles

import (
	"slices"
	"strconv"

	"example.com/kestrel/internal/config/topology"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/core/rendezvous"
)

const (
	// BlockCells consecutive cell IDs make a block. Cells are named by bits of a block, and one relay
	// serves all of it.
	BlockCells = 32

	// sitesPerCollector is how many sites one node should hear.
	sitesPerCollector = 64
	// loneRelayCells is how many cells the fleet may have for one relay to serve them all.
	loneRelayCells = 16
	// However many cells the fleet has, a region has this many sites for each relay.
	sitesPerRelay = 10
	// candidates counts a relay or collector and its stand-ins.
	candidates = 4
)

// Layout is the renewal roles of one region. It never changes.
type Layout struct {
	// Ring holds the relays, then the collectors, then any spare sites. The sites that follow one stand
	// in for it.
	Ring                       []string
	RelayCount, CollectorCount int

	// firstRelay has the relay for the first block of each region, by the region's number.
	firstRelay map[int]int
}

// Of lays out the sites of a region that have ever run. Where one relay will do, that is the last site, and the one before is kept free
// to stand in. Otherwise each role goes to the winner of a draw among all sites, so that a new site
// seldom changes any.
func Of(fleet *topology.Topology, region string) *Layout {
	found, _ := fleet.Region(region)
	names := found.StartedNames()
	l := &Layout{firstRelay: map[int]int{}}
	// Regions are taken to be numbered in the topology's order and to have their usual cells. Where
	// they are not, only the balance suffers.
	cells := 0
	for i, each := range fleet.Regions {
		own := fleet.Settings.Cells(len(each.Sites))
		l.firstRelay[i+1], l.RelayCount, cells = l.RelayCount, l.RelayCount+own/BlockCells+1, cells+own
	}
	l.RelayCount = max(min(l.RelayCount, (cells+loneRelayCells-1)/loneRelayCells, len(names)/sitesPerRelay), 1)
	if len(names) <= sitesPerCollector && (cells <= loneRelayCells || l.RelayCount == 1) {
		slices.Reverse(names)
		return &Layout{Ring: slices.Clone(names[:min(candidates, len(names))]), RelayCount: min(2, len(names))}
	}
	l.CollectorCount = (len(names) + sitesPerCollector - 1) / sitesPerCollector
	var seats []string
	for i := range l.RelayCount {
		seats = append(seats, "relay "+strconv.Itoa(i))
	}
	for i := range l.CollectorCount {
		seats = append(seats, "collector "+strconv.Itoa(i))
	}
	for i := len(seats); i < candidates; i++ {
		seats = append(seats, "spare "+strconv.Itoa(i))
	}
	l.Ring = rendezvous.Fill(seats, names)
	return l
}

// Relays are the sites that talk to voters.
func (l *Layout) Relays() []string { return l.part(0, l.RelayCount) }

// Collectors are the sites that stand between the others and the relays while all are up.
func (l *Layout) Collectors() []string { return l.part(l.RelayCount, l.RelayCount+l.CollectorCount) }

// Busy are the relays and the collectors.
func (l *Layout) Busy() []string { return l.part(0, l.RelayCount+l.CollectorCount) }

func (l *Layout) part(first, end int) []string {
	return slices.Clone(l.Ring[min(first, len(l.Ring)):min(end, len(l.Ring))])
}

// ForSite lists where a site may send its renewals, best first.
func (l *Layout) ForSite(site string) []string {
	if l.CollectorCount == 0 {
		return l.from(0)
	}
	numbers := make([]string, l.CollectorCount)
	for i := range numbers {
		numbers[i] = strconv.Itoa(i)
	}
	return l.from(l.RelayCount + slices.Index(numbers, rendezvous.Ranked(site, numbers)[0]))
}

// ForBlock lists where a collector may send the renewals for a block, best first.
func (l *Layout) ForBlock(block uint64) []string {
	first := group.ID(block * BlockCells)
	return l.from((l.firstRelay[first.RegionNumber()] + first.Serial()/BlockCells) % max(l.RelayCount, 1))
}

func (l *Layout) from(first int) []string {
	sites := make([]string, min(candidates, len(l.Ring)))
	for i := range sites {
		sites[i] = l.Ring[(first+i)%len(l.Ring)]
	}
	return sites
}
