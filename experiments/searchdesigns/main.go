// Searchdesigns runs Kestrel's search and its alternatives on the same simulated traffic.
// journal/search-designs.md has the results.
//
//	go run ./experiments/searchdesigns -design central -regions 5 -hosts 50000 -queries 1700
package main

import (
	"flag"
	"fmt"
	"log"
	"maps"
	"slices"
	"time"

	"example.com/kestrel/internal/config/topology/topologytest"
	"example.com/kestrel/internal/lab/searchcheck"
	"example.com/kestrel/internal/lab/searchsim"
	"example.com/kestrel/internal/lab/testnet"
	"example.com/kestrel/internal/shared/handover"
)

var designs = map[string]func(*searchsim.Config){
	"kestrel":          func(*searchsim.Config) {},
	"central":          func(c *searchsim.Config) { c.Start = startCentral(false) },
	"central-per-host": func(c *searchsim.Config) { c.Start = startCentral(true) },
	"focus":            func(c *searchsim.Config) { c.Start = startFocus() },
}

// cutRegion is cut off in the split. It does not hold the collector.
const cutRegion = "r2"

func main() {
	design := flag.String("design", "kestrel", fmt.Sprint("one of ", slices.Sorted(maps.Keys(designs))))
	regions := flag.Int("regions", 5, "regions, at least three")
	sites := flag.Int("sites", 200, "sites in each region")
	hosts := flag.Int("hosts", 50_000, "hosts in the fleet")
	queries := flag.Float64("queries", 1700, "queries a second in the fleet")
	period := flag.Duration("for", 4*time.Second, "how long to measure the calm, and the split")
	groups := flag.Int("groups", 0, "groups in each shard, if not the default")
	flap := flag.Bool("flap", false, "make half the hosts cross an edge every second")
	flag.Parse()
	if designs[*design] == nil || *regions < 3 {
		log.Fatal("unknown design, or too few regions")
	}
	trips := testnet.Reference(*regions)
	fleet := topologytest.Fleet(slices.Repeat([]int{*sites}, *regions), func(a, b int) time.Duration { return trips[a][b] })
	fleet.Search.Groups = *groups
	config := searchsim.Config{Seed: 1, Fleet: fleet, Hosts: *hosts, Queries: *queries}
	designs[*design](&config)
	s := searchsim.New(config)
	for _, site := range s.Sites {
		if *flap {
			site.Mood = searchcheck.Flapping
		}
	}
	s.Run(7 * time.Second)
	measure(s, *period)
}

func measure(s *searchsim.Sim, period time.Duration) {
	for _, site := range s.Sites {
		site.Received, site.Messages = 0, 0
	}
	start := s.Now()
	s.Run(period)
	var bytes, messages, busiest, mostMessages int64
	for _, site := range s.Sites {
		bytes, messages, busiest = bytes+site.Received, messages+site.Messages, max(busiest, site.Received)
		mostMessages = max(mostMessages, site.Messages)
	}
	seconds := period.Seconds()
	fmt.Printf("fleet: %.1f MB/s in %.0f messages/s; busiest node: %.0f kB/s, %.0f messages/s\n",
		float64(bytes)/seconds/1e6, float64(messages)/seconds, float64(busiest)/seconds/1e3, float64(mostMessages)/seconds)

	split := s.Now()
	for _, site := range s.Sites {
		if site.Region == cutRegion {
			site.Side = 1
		}
	}
	// Answers wait as a split begins.
	s.Run(period + handover.Window)
	summary := s.Check(start, split)
	calm := summary.Calm.Figures()
	for _, class := range slices.Sorted(maps.Keys(calm.ByClass)) {
		fmt.Printf("%s: %v\n", class, calm.ByClass[class])
	}
	fmt.Printf("age: %v; flagged: %v%%; violations: %v\n", calm.Age, calm.IncompletePercent, summary.Violations)

	var asked, met float64
	for _, a := range s.History.Answers {
		if a.Due > split && s.Sites[a.Site].Region == cutRegion && searchcheck.Mix[a.Query].Class == searchcheck.Broad {
			if asked++; a.LimitReached {
				met++
			}
		}
	}
	fmt.Printf("split: %.0f%% of the broad queries in %s met their limit\n", 100*met/asked, cutRegion)
}
