// Command renewals counts the renewal traffic of a tidy and of a scattered fleet, through relays
// and without them. journal/renewal-traffic.md has its results.
package main

import (
	"flag"
	"fmt"
	"time"

	"example.com/kestrel/internal/liveness/livenesstest"
)

func main() {
	shape := livenesstest.Shape{Seed: 1, Age: 1_000_000}
	flag.IntVar(&shape.Sites, "sites", 200, "sites in each of the three regions")
	flag.IntVar(&shape.Cells, "cells", 20, "cells in each region")
	flag.IntVar(&shape.Pushes, "pushes", 0, "grants that each cell pushes in a second")
	flag.Float64Var(&shape.Loss, "loss", 0, "share of datagrams lost between regions")
	flag.BoolVar(&shape.Direct, "direct", false, "have each site send to the voters itself")
	period := flag.Duration("for", 10*time.Second, "virtual time to count")
	flag.Parse()

	fmt.Println("for each site and second: datagrams, bytes, bytes between regions, CPU µs; then a relay's CPU ms")
	var counts [2]livenesstest.Counts
	perSiteSecond := 3 * float64(shape.Sites) * period.Seconds()
	for i, name := range []string{"tidy", "scattered"} {
		shape.Scattered = i == 1
		fleet := livenesstest.New(shape)
		fleet.Run(3 * time.Second)
		fleet.Run(*period)
		c := fleet.Counts
		counts[i] = c
		fmt.Printf("%-10s %8.1f %8.0f %8.0f %8.0f %8.1f\n", name, float64(c.Datagrams)/perSiteSecond, float64(c.Bytes)/perSiteSecond,
			float64(c.WideAreaBytes)/perSiteSecond, float64(c.Busy.Microseconds())/perSiteSecond, c.RelayBusy.Seconds()*1000/6/period.Seconds())
	}
	tidy, scattered := counts[0], counts[1]
	fmt.Printf("%-10s %8.2f %8.2f %8.2f %8.2f\n", "ratio", float64(scattered.Datagrams)/float64(tidy.Datagrams),
		float64(scattered.Bytes)/float64(tidy.Bytes), float64(scattered.WideAreaBytes)/float64(tidy.WideAreaBytes),
		float64(scattered.Busy)/float64(tidy.Busy))
}
