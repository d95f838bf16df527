// Command permits compares the messages of relays with those of permits and sponsors, on the real cores and a
// virtual clock. journal/permits.md has its output.
package main

import (
	"flag"
	"fmt"
	"time"

	"example.com/kestrel/experiments/renewalsim"
)

// measured is a whole number of rounds of touches.
const settled, measured = 4 * time.Second, 3 * time.Second

func main() {
	regions := flag.Int("regions", 5, "regions")
	sites := flag.Int("sites", 200, "sites in each")
	flag.Parse()
	fmt.Println("| Fleet | Sites a cell | Controllers | Design | Messages a site | kB a site | Busiest node's messages | Its share of a core | All nodes' cores |")
	fmt.Println("|---|---|---|---|---|---|---|---|---|")
	for _, near := range []bool{false, true} {
		for _, perCell := range []int{20, 5} {
			for _, controllers := range []int{1, 10} {
				for _, permits := range []bool{false, true} {
					cells := *sites / perCell
					shape := renewalsim.Shape{
						Regions: *regions, Sites: *sites, Cells: cells, Standbys: cells / 2, Controllers: controllers,
						Near: near, Holds: near, Permits: permits, Age: 1_000_000,
					}
					fmt.Printf("| %s | %d | %d | %s | ", pick(near, "Scattered", "Tidy"), perCell, controllers, pick(permits, "Permits", "Relays"))
					measure(renewalsim.New(shape))
				}
			}
		}
	}
}

func pick(first bool, a, b string) string {
	if first {
		return a
	}
	return b
}

func measure(fleet *renewalsim.Fleet) {
	fleet.Run(settled)
	fleet.Run(measured)
	var messages int
	var busy time.Duration
	for _, site := range fleet.All() {
		messages = max(messages, site.Sent+site.Received)
		busy = max(busy, site.Busy)
	}
	seconds := measured.Seconds()
	each := seconds * float64(len(fleet.All()))
	fmt.Printf("%.0f | %.1f | %.0f | %.1f%% | %.2f |\n", float64(fleet.Datagrams)/each, float64(fleet.Bytes)/each/1000,
		float64(messages)/seconds, 100*busy.Seconds()/seconds, fleet.Busy.Seconds()/seconds)
}
