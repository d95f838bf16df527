// Command fleetsize runs the real holders, sponsors and registers of ever larger fleets on a virtual clock, darkens a
// region, and sizes the maps. journal/grown-fleet.md has its output.
package main

import (
	"flag"
	"fmt"
	"time"

	"example.com/kestrel/experiments/renewalsim"
	"example.com/kestrel/internal/config/topology/topologytest"
	"example.com/kestrel/internal/core/directory"
)

const (
	regions, sitesPerCell, controllers = 5, 5, 10
	// measured is a whole number of rounds of touches.
	settled, measured, dark = 4 * time.Second, 3 * time.Second, 2 * time.Second
)

func main() {
	sites := flag.Int("sites", 3000, "sites in all")
	flag.Parse()
	each := max(*sites/regions, 4*sitesPerCell)
	liveness(each)
	maps(each)
}

func liveness(each int) {
	fleet := renewalsim.New(renewalsim.Shape{
		Regions: regions, Sites: each, Cells: each / sitesPerCell, Standbys: 2, Controllers: controllers, Permits: true, Age: 1_000_000,
	})
	run := func(name string, period time.Duration) {
		fleet.Run(period)
		busiest := 0
		for _, site := range fleet.All() {
			busiest = max(busiest, site.Sent+site.Received)
		}
		siteSeconds := period.Seconds() * float64(len(fleet.All()))
		fmt.Printf("%s: %.1f messages and %.1f kB a second for a site, and %.0f messages at the busiest; %d of %d attachments ended\n",
			name, float64(fleet.Datagrams)/siteSeconds, float64(fleet.Bytes)/siteSeconds/1000, float64(busiest)/period.Seconds(), fleet.Ended(), fleet.Attachments())
	}
	fleet.Run(settled)
	run("calm", measured)
	for site := range each {
		fleet.Site(0, site).Cut = true
	}
	run("a fifth of the sites dark", dark)
}

func maps(each int) {
	fleet := topologytest.Reference(regions, each)
	fleet.Settings.SitesPerCell = sitesPerCell
	began := time.Now()
	atlas := directory.Atlas(directory.Founding(fleet))
	founding, bytes := time.Since(began), 0
	for _, m := range atlas {
		bytes += m.SizeVT()
	}
	fmt.Printf("maps: placed in %v; %d kB, of which the root's is %d\n", founding.Round(time.Millisecond), bytes/1000, atlas.Root().SizeVT()/1000)
}
