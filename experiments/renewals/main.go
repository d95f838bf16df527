// Command renewals compares designs for renewal traffic, by what a tidy and a scattered fleet send
// and by how soon renewals are heard and confirmed. journal/renewal-traffic.md has its results.
package main

import (
	"flag"
	"fmt"
	"time"

	"example.com/kestrel/experiments/renewalsim"
)

func main() {
	shape := renewalsim.Shape{Seed: 1, Holds: true, Age: 1_000_000}
	flag.IntVar(&shape.Sites, "sites", 200, "sites in each of the three regions")
	flag.IntVar(&shape.Cells, "cells", 0, "cells in each region (default one for 20 sites)")
	flag.IntVar(&shape.Pushes, "pushes", 0, "grants that each cell pushes in a second")
	flag.Float64Var(&shape.Loss, "loss", 0, "share of datagrams lost between regions")
	flag.Float64Var(&shape.NearLoss, "near-loss", 0, "share of datagrams lost within a region")
	flag.BoolVar(&shape.Direct, "direct", false, "have each site send to the voters itself")
	flag.BoolVar(&shape.Sharded, "sharded", false, "have collectors send to the voters themselves")
	flag.BoolVar(&shape.OffBeat, "off-beat", false, "have controllers renew at moments of their own")
	period := flag.Duration("for", 10*time.Second, "virtual time to count")
	fleets := flag.Int("timing", 0, "instead of counting, time the renewals of this many fleets")
	flag.Parse()
	if shape.Cells == 0 {
		shape.Cells = (shape.Sites + 19) / 20
	}
	if *fleets > 0 {
		timing(shape, *fleets)
	} else {
		traffic(shape, *period)
	}
}

func traffic(shape renewalsim.Shape, period time.Duration) {
	fmt.Println("for each site and second: datagrams, bytes, bytes between regions, CPU µs")
	fmt.Println("then the most of any node in a second: datagrams in and out, CPU ms, and CPU ms among those that do not vote")
	var counts [2]renewalsim.Counts
	perSiteSecond := 3 * float64(shape.Sites) * period.Seconds()
	for i, name := range []string{"tidy", "scattered"} {
		shape.Scattered = i == 1
		fleet := renewalsim.New(shape)
		fleet.Run(8 * time.Second)
		fleet.Run(period)
		var datagrams int
		var busiest, busiestRelay time.Duration
		for _, site := range fleet.All() {
			if datagrams, busiest = max(datagrams, site.Sent+site.Received), max(busiest, site.Busy); !site.Votes() {
				busiestRelay = max(busiestRelay, site.Busy)
			}
		}
		c := fleet.Counts
		counts[i] = c
		fmt.Printf("%-10s %8.1f %8.0f %8.0f %8.0f %10.0f %8.1f %8.1f\n", name, float64(c.Datagrams)/perSiteSecond, float64(c.Bytes)/perSiteSecond,
			float64(c.WideAreaBytes)/perSiteSecond, float64(c.Busy.Microseconds())/perSiteSecond,
			float64(datagrams)/period.Seconds(), 1000*busiest.Seconds()/period.Seconds(), 1000*busiestRelay.Seconds()/period.Seconds())
	}
	tidy, scattered := counts[0], counts[1]
	fmt.Printf("%-10s %8.2f %8.2f %8.2f %8.2f\n", "ratio", float64(scattered.Datagrams)/float64(tidy.Datagrams),
		float64(scattered.Bytes)/float64(tidy.Bytes), float64(scattered.WideAreaBytes)/float64(tidy.WideAreaBytes),
		float64(scattered.Busy)/float64(tidy.Busy))
}
