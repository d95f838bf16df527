// Package relays derives from the topology which sites carry a region's renewals. It states only a
// preference: any node plays the role that it is asked to, so nodes need not agree.
package relays

import (
	"cmp"
	"slices"
	"strconv"

	"example.com/kestrel/internal/config/topology"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/core/rendezvous"
)

const (
	// BlockCells consecutive cell IDs make a block. Cells are named by bits of a block, and one pair
	// of relays serves all of it.
	BlockCells = 64
	// Lanes is how many separate ways each renewal takes, and so the size of a pair.
	Lanes = 2

	// sitesPerPair is how many sites one pair should hear. A larger region has collectors.
	sitesPerPair = 100
	// Each block of so many regions, the nearest, has relays of its own. Farther blocks share them.
	nearRegions = 4
	// However large its neighbours are, a region has this many sites for each pair of relays.
	sitesPerRelayPair = 20
	// candidates counts a pair and its stand-ins.
	candidates = 3 * Lanes
)

// Layout is the renewal roles of one region. It never changes.
type Layout struct {
	// Ring holds the pairs of relays, then those of collectors, then any spare sites. The sites that
	// follow a pair stand in for it.
	Ring                       []string
	RelayPairs, CollectorPairs int

	// firstPair has the pair for the first block of each region, by the region's number.
	firstPair map[int]int
}

// Of lays out a region. A small one has its last two sites for relays. In a large one each role
// goes to the winner of a draw among all sites, so that a new site seldom changes any.
func Of(fleet *topology.Topology, region string) *Layout {
	found, _ := fleet.Region(region)
	names := found.SiteNames()
	if len(names) <= sitesPerPair {
		slices.Reverse(names)
		return &Layout{Ring: slices.Clone(names[:min(candidates, len(names))]), RelayPairs: 1}
	}
	l := &Layout{CollectorPairs: (len(names) + sitesPerPair - 1) / sitesPerPair}
	l.dealBlocks(fleet, region)
	l.RelayPairs = min(l.RelayPairs, len(names)/sitesPerRelayPair)
	var seats []string
	for i := range Lanes * l.RelayPairs {
		seats = append(seats, "relay "+strconv.Itoa(i))
	}
	for i := range Lanes * l.CollectorPairs {
		seats = append(seats, "collector "+strconv.Itoa(i))
	}
	l.Ring = rendezvous.Fill(seats, names)
	return l
}

// dealBlocks numbers the fleet's blocks, nearest first. It takes regions to be numbered in the
// topology's order and to have their usual cells. Where they are not, only the balance suffers.
func (l *Layout) dealBlocks(fleet *topology.Topology, home string) {
	order := make([]int, len(fleet.Regions))
	for i := range order {
		order[i] = i
	}
	slices.SortStableFunc(order, func(a, b int) int {
		return cmp.Compare(fleet.RoundTrip(home, fleet.Regions[a].Name), fleet.RoundTrip(home, fleet.Regions[b].Name))
	})
	l.firstPair = map[int]int{}
	blocks := 0
	for rank, i := range order {
		l.firstPair[i+1] = blocks
		if blocks += fleet.Settings.Cells(len(fleet.Regions[i].Sites))/BlockCells + 1; rank < nearRegions {
			l.RelayPairs = blocks
		}
	}
}

// Relays are the sites that talk to voters while all are up.
func (l *Layout) Relays() []string { return l.pairs(0, l.RelayPairs) }

// Collectors are the sites that stand between the others and the relays while all are up.
func (l *Layout) Collectors() []string { return l.pairs(l.RelayPairs, l.RelayPairs+l.CollectorPairs) }

// Busy are the relays and the collectors.
func (l *Layout) Busy() []string { return l.pairs(0, l.RelayPairs+l.CollectorPairs) }

func (l *Layout) pairs(first, end int) []string {
	return slices.Clone(l.Ring[min(Lanes*first, len(l.Ring)):min(Lanes*end, len(l.Ring))])
}

// ForSite lists where a site may send its renewals, best first.
func (l *Layout) ForSite(site string) []string {
	if l.CollectorPairs == 0 {
		return l.from(0)
	}
	pairs := make([]string, l.CollectorPairs)
	for i := range pairs {
		pairs[i] = strconv.Itoa(i)
	}
	return l.from(l.RelayPairs + slices.Index(pairs, rendezvous.Ranked(site, pairs)[0]))
}

// ForBlock lists where a collector may send one lane's renewals for a block, best first.
func (l *Layout) ForBlock(block uint64, lane int) []string {
	first := group.ID(block * BlockCells)
	all := l.from((l.firstPair[first.RegionNumber()] + first.Serial()/BlockCells) % l.RelayPairs)
	var own []string
	for i := lane % len(all); i < len(all); i += Lanes {
		own = append(own, all[i])
	}
	return own
}

func (l *Layout) from(pair int) []string {
	sites := make([]string, min(candidates, len(l.Ring)))
	for i := range sites {
		sites[i] = l.Ring[(Lanes*pair+i)%len(l.Ring)]
	}
	return sites
}

// Second is the other relay of the pair in which a site is the first, or is empty.
func (l *Layout) Second(site string) string {
	if i := slices.Index(l.Ring, site); i >= 0 && i%Lanes == 0 && i < Lanes*l.RelayPairs && i+1 < len(l.Ring) {
		return l.Ring[i+1]
	}
	return ""
}
