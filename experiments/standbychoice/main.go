// Standbychoice compares ways for the members of a pool to choose their cells, by how evenly a
// lost region's records would spread. One region succeeds two others of 20 cells each, with 6,500
// records in a cell; a cell deals its records equally among its heirs.
package main

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/core/standby"
)

const (
	cellsPerRegion = 20
	cellRecords    = 6500
	cellsPerMember = 6
	regionSites    = 200
	trials         = 200
)

// A strategy returns each member's cells. Cells below cellsPerRegion are the lost region's.
type strategy func(members int, random *rand.Rand) [][]int

func every(members int, _ *rand.Rand) [][]int {
	all := make([]int, 2*cellsPerRegion)
	for i := range all {
		all[i] = i
	}
	return slices.Repeat([][]int{all}, members)
}

func atRandom(members int, random *rand.Rand) [][]int {
	choices := make([][]int, members)
	for i := range choices {
		choices[i] = random.Perm(2 * cellsPerRegion)[:cellsPerMember]
	}
	return choices
}

// bySite gives each member a window of both regions' cells from its site's place in the topology.
func bySite(members int, random *rand.Rand) [][]int {
	choices := make([][]int, members)
	for i, site := range random.Perm(regionSites)[:members] {
		for k := range cellsPerMember / 2 {
			cell := (site*cellsPerMember/2 + k) % cellsPerRegion
			choices[i] = append(choices[i], cell, cellsPerRegion+cell)
		}
	}
	return choices
}

func planned(members int, random *rand.Rand) [][]int {
	var demands []standby.Demand
	for cell := range 2 * cellsPerRegion {
		region := fmt.Sprint(cell / cellsPerRegion)
		demands = append(demands, standby.Demand{Cell: group.Cell(1, cell), Region: region, Role: standby.Succeeds, Records: cellRecords})
	}
	pool := make([]standby.Member, members)
	for i := range pool {
		pool[i] = standby.Member{Session: random.Uint64(), Capacity: 1 << 20}
	}
	choices := make([][]int, members)
	for i, plan := range standby.Plans(pool, demands) {
		for cell := range plan {
			choices[i] = append(choices[i], cell.Serial())
		}
	}
	return choices
}

// score returns the busiest member's records over the mean, the lost cells without an heir, and
// the cells for each member.
func score(choices [][]int) (busiest, uncovered, cells float64) {
	heirs := make([]int, 2*cellsPerRegion)
	for _, own := range choices {
		cells += float64(len(own)) / float64(len(choices))
		for _, cell := range own {
			heirs[cell]++
		}
	}
	for _, count := range heirs[:cellsPerRegion] {
		if count == 0 {
			uncovered++
		}
	}
	for _, own := range choices {
		share := 0.0
		for _, cell := range own {
			if cell < cellsPerRegion {
				share += float64(len(choices)) / cellsPerRegion / float64(heirs[cell])
			}
		}
		busiest = max(busiest, share)
	}
	return busiest, uncovered, cells
}

func main() {
	fmt.Println("| members | choice | cells each | busiest / mean | cells with no heir |\n|---|---|---|---|---|")
	for _, members := range []int{200, 20, 2} {
		for i, choose := range []strategy{every, atRandom, bySite, planned} {
			random := rand.New(rand.NewPCG(1, 2))
			var busiest, uncovered, cells float64
			for range trials {
				b, u, c := score(choose(members, random))
				busiest, uncovered, cells = busiest+b/trials, uncovered+u/trials, cells+c/trials
			}
			name := []string{"every cell", "at random", "by site", "planned"}[i]
			fmt.Printf("| %d | %s | %.0f | %.2f | %.1f |\n", members, name, cells, busiest, uncovered)
		}
	}
}
