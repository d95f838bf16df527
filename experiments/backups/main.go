// Command backups compares ways of choosing a group's backup regions, and voter spreads, on a
// measured map. It reads CSV with a header and the columns source, destination, minimum and mean
// round trip in milliseconds:
//
//	go run ./experiments/backups MAP.csv
//
// It prints the round trip that a commit takes, over all home regions: with every region up, and
// with the home region lost and the best-ranked survivor leading.
package main

import (
	"cmp"
	"encoding/csv"
	"fmt"
	"log"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"time"

	"example.com/kestrel/internal/config/topology"
	"example.com/kestrel/internal/core/placement"
)

type roundTrips map[string]map[string]time.Duration

func main() {
	if len(os.Args) != 2 {
		log.Fatal("usage: backups MAP.csv")
	}
	trips, err := read(os.Args[1])
	if err != nil {
		log.Fatal(err)
	}
	names := slices.Sorted(maps.Keys(trips))
	for _, size := range []int{5, 8, len(names)} {
		random := rand.New(rand.NewPCG(1, 1))
		var fleets []*topology.Topology
		for range 200 {
			random.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
			fleets = append(fleets, fleetOf(trips, names[:size]))
		}
		fmt.Printf("%d regions: mean/p90/max ms, healthy and with home lost\n", size)
		report("nearest 2-2-1", fleets, nearest, []int{2, 2, 1})
		report("ranked 2-2-1", fleets, placement.Rank, []int{2, 2, 1})
		report("ranked 1-2-2", fleets, placement.Rank, []int{1, 2, 2})
		report("ranked 1-1-1-1-1", fleets, placement.Rank, []int{1, 1, 1, 1, 1})
	}
}

func read(path string) (roundTrips, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	rows, err := csv.NewReader(file).ReadAll()
	if err != nil || len(rows) < 2 || len(rows[0]) < 4 {
		return nil, cmp.Or(err, fmt.Errorf("%s has no rows of four columns", path))
	}
	trips := roundTrips{}
	for _, row := range rows[1:] {
		milliseconds, err := strconv.ParseFloat(row[3], 64)
		if err != nil {
			return nil, err
		}
		if trips[row[0]] == nil {
			trips[row[0]] = map[string]time.Duration{}
		}
		trips[row[0]][row[1]] = time.Duration(milliseconds * float64(time.Millisecond))
	}
	return trips, nil
}

func fleetOf(trips roundTrips, names []string) *topology.Topology {
	var regions []topology.Region
	for _, name := range names {
		regions = append(regions, topology.Region{Name: name, RoundTrips: trips[name]})
	}
	return topology.New(regions)
}

// nearest is the rule that lost: backups in order of their distance from home.
func nearest(fleet *topology.Topology, home string) (names []string) {
	for _, region := range fleet.Regions {
		names = append(names, region.Name)
	}
	slices.SortFunc(names, func(a, b string) int { return cmp.Compare(fleet.RoundTrip(home, a), fleet.RoundTrip(home, b)) })
	return names
}

func report(name string, fleets []*topology.Topology, rank func(*topology.Topology, string) []string, spread []int) {
	var healthy, lost []time.Duration
	for _, fleet := range fleets {
		for _, home := range fleet.Regions {
			var voters []string
			for i, region := range rank(fleet, home.Name)[:len(spread)] {
				voters = append(voters, slices.Repeat([]string{region}, spread[i])...)
			}
			healthy, lost = append(healthy, commit(fleet, voters)), append(lost, commit(fleet, voters[spread[0]:]))
		}
	}
	fmt.Printf("  %-17s %s  %s\n", name, summary(healthy), summary(lost))
}

// commit is how long the first voter waits for three of five votes.
func commit(fleet *topology.Topology, voters []string) time.Duration {
	var trips []time.Duration
	for _, region := range voters {
		trips = append(trips, fleet.RoundTrip(voters[0], region))
	}
	slices.Sort(trips)
	return trips[2]
}

func summary(trips []time.Duration) string {
	slices.Sort(trips)
	var total time.Duration
	for _, trip := range trips {
		total += trip
	}
	return fmt.Sprintf("%3d/%3d/%3d", total.Milliseconds()/int64(len(trips)), trips[len(trips)*9/10].Milliseconds(), trips[len(trips)-1].Milliseconds())
}
